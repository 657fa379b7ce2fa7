# R10: a rolling restart delays a pending request by one judge time (open)

Found by a model that tested the operator's tools.

**Symptom.** With judges of 15 s, a rolling restart added 13 to 14.5 s to a pending request. The manual said 3 s.

**Cause.** A shutdown cancels the judge calls in progress, and the next start repeats them.

**Failed attempt.** A shutdown that waits for the calls in progress removed the delay, but lasted a whole judge time. That breaks the promised 3 s, and the unit's `TimeoutStopSec` of 30 s would kill it with slower judges.
One run each, with 15 validators, judges of 15 s and one proposal a second:

| Variant | Median decision | Slowest decision | Slowest shutdown |
|---|---|---|---|
| Restarts 1 s apart | 24.0 s | 30.4 s | 3.2 s |
| The same, waiting for the calls | 15.2 s | 15.4 s | 15.2 s |
| Restarts 15 s apart, as the manual now advises | 15.3 s | 15.8 s | 3.2 s |

A fix needs agents that keep a call's result across the validator's restart, which changes the judge protocol.

**Test.** `TestRollingRestartDoesNotRepeatJudgeCalls`, as an expected failure.

**Cost.** None.
