# LF2: an agent outage just before the deadline escalated valid proposals

Found by a model that tested the fix of LE5.

**Symptom.** A rate-limited lineage began to report another judge version. Half of 12 proposals escalated before the outage was logged.

**Cause.** Such an abstention had a retry notice only if the deadline had already passed.

**Fix.** It has one from 10 s before the deadline.

**Test.** `TestOutageThatBeginsJustBeforeTheDeadlineEscalatesNothing`.

**Cost.** A final error in those 10 s escalates a proposal one probe later.
