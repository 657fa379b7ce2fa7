# V5-140: A mapping that iterated over an object gave each retry another call ID

**Found by** a model that tested the connectors.

**Symptom.** With `settings.map(name, name)` in `content`, eight identical requests with one key were executed two to four times.

**Cause.** CEL iterates over a Go map in random order, and the call ID is a hash of the mapped change.

**Fix.** The macros `map` and `filter` iterate over a map's sorted keys. The other macros return a boolean, which does not depend on the order.

**Test.** `TestMappingIteratesInKeyOrder`, which fails without the fix.

**Cost.** None.

**Not chosen.** Wrapping the arguments in an ordered map misses map literals. Deriving the ID from `call_digest` would change every call's ID at the upgrade, so that a keyed retry across it would run again.
