# R10: a rolling restart delays a pending request by one judge time (open)

Found by a model that tested the operator's tools.

**Symptom.** With judges of 15 s, a rolling restart added 13 to 14.5 s to a pending request. The manual said 3 s.

**Cause.** A shutdown cancels the judge calls in progress, and the next start repeats them.

**Considered, not built.** Waiting for those calls at shutdown only moves the delay to the proposals that arrive meanwhile, and a shutdown would take up to the judge timeout.
A fix needs agents that keep a call's result across the validator's restart, which changes the judge protocol.

**Test.** `TestRollingRestartDoesNotRepeatJudgeCalls`, as an expected failure.

**Cost.** None.
