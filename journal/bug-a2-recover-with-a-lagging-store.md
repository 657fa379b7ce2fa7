# A2: recover wrote nothing if one of t+1 stores lagged

Found by a model that tested the fix of N15.

**Cause.** The later anchors were unreadable at their end, and the lagging store's had one vote instead of `f+1`.

**Fix.** As a last resort, a catalog is confirmed by the trailers of its segments' objects in more than `f` stores. A later catalog cannot vote for it, because every 32nd segment replaces the earlier records.

**Test.** `TestRecoveryUsesTheAnchorOfTheOnlyLaggingStore`.

**Cost.** One read per record and store, only in that case.
