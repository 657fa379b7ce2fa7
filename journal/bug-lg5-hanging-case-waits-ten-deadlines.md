# LG5: after an outage, cases on which a lineage hangs wait for ten deadlines

Found by a model that tested the fix of [LF1](bug-lf1-judge-timeouts-escalate-backlog.md), which caused it. **Open.**

**Symptom.** A lineage returned from an outage and hung on three pending cases. With a deadline of 6 s, two escalated after 66 to 69 s, against 39 to 48 s before that fix and 15 s with d22e779.

**Cause.** A failure notice takes three timeouts, and the open circuit breaker admits one call at a time.

**Why it stays.** The delay is within the limit of ten deadlines, and LF1 escalated valid proposals.

**Test.** `TestCaseOnWhichAReturningLineageHangsEscalatesAtItsDeadline` is an expected failure.

**Cost.** Up to 20 minutes until such an escalation, with the defaults.
