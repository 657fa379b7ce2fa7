# A5: a stale validator reverted the anchor of a shared bucket

Found by a model that tested the fixes of N62 and N99. `recover` wrote redacted evidence.

**Cause.** All validators wrote `anchor-sealed`, and each replaced any content but its own.

**Fix.** Each has its own key, and `recover` reads all of them. Comparing versions before the write would have left a race.

**Test.** `TestStaleValidatorKeepsTheLaterAnchorOfASharedBucket`.

**Cost.** `recover` makes one more listing per store, and one read per validator that shares it.
