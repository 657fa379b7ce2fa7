# X4: recover ignored all current stores, and wrote redacted evidence

**Found** by a model that tested the fix of A4.

**Symptom.** With two fast stores of departed validators and four slow current ones, `recover` wrote a redacted item and only 3 of 7 entries.

**Cause.** The fix of A4 ignored any number of slow stores once `t+1+f` had answered. Those of departed validators are stale without a fault.

**Fix.** At most `t-f` stores are ignored, so `f+1` of any `t+1` current ones count. Waiting only for stores that have answered one request would fail with a longer delay.

**Test.** `TestRecoveryWaitsForSlowCurrentStoresBesideStaleOnes`.

**Cost.** More than `t-f` unresponsive stores delay the start by about 125 s again. `t` is that of the latest epoch in the anchors read so far, which can be too large if the committee has since shrunk.
