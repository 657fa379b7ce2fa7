# H9: a shorter cooldown ended earlier counts

A model that read the ledger suspected it, and one that tested the history confirmed it.

**Symptom.** After operators lowered `cooldown_ms`, a change at its attempt limit was judged again before its cooldown had passed.

**Cause.** As in [N55](bug-n55-shorter-execution-window.md), the ledger pruned by the value in force.

**Fix.** The same stored expiry, for the buckets of the cooldown and their summaries. Later dissents go to a new bucket, and get the shorter cooldown.

**Test.** `TestDissentKeepsTheCooldownOfItsEpoch`.

**Cost.** Blocks of version 3. Lowering the parameter no longer releases a change that is at its limit.
