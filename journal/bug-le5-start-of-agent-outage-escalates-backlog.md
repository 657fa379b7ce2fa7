# LE5: the start of an agent outage escalated part of a backlog

Found by a model that tested the fix of HB4.

**Symptom.** Ten proposals waited past their deadline. The agents then reported another judge version, or `INTERNAL`, on every call. Up to five escalated just before the outage was logged.

**Cause.** Only retryable errors carried a retry notice, so these abstentions ended the wait before a probe had shown that the case was not the cause.

**Fix.** Past the deadline they carry one too. A failure notice follows if the probe succeeds.

**Test.** `TestStartOfAnOutageDoesNotEscalateTheBacklog`.

**Cost.** A final error after the deadline escalates a proposal one probe later.
