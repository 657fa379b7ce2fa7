# CB1: a null tag let a rule pass a change freeze

Found by a model that tested the connectors. It was a regression from the fix of Y1.

**How it showed.** With a change freeze and `timestamp()` in the default tags, a rule with `tags = { Owner = null }` passed the gate.

**Cause.** The provider plans an empty value in `tags_all` for a null tag. The connector took it for a default tag, and so for proof that none was omitted.

**Fix.** `hasDefaultTag` ignores empty values, and is now the only such test.

**Tests.** `TestNullTagIsNoDefaultTag`.

**Cost.** A resource whose only default tags are empty counts as one without any, and escalates if a default tag can be unknown.
