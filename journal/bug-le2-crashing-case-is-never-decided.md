# LE2: a proposal that crashes a lineage's agents was never decided

Found by a model that tested the fix of HB5, which caused it.

**Symptom.** The agents exited on one case and restarted after 5 s. After 180 s and 59 crashes there was no decision; d22e779 escalated after 10 s.

**Cause.** Each outage suspended the deadline for another 10 s, beyond the limit of ten deadlines. Each recovery also reset the case's count of errors, so no validator sent a failure notice.

**Fix.** For those 10 s, absent validators only count toward the backlog, so its limit and the failure notices apply. A validator also sends that notice if its call on the case has failed in three outages. The reproduction now escalates after 25 s and 9 crashes.

**Test.** `TestRecurringOutagesDoNotPostponeADecisionForGood` and `TestCaseThatCausesRepeatedOutagesEscalatesAtItsDeadline`.

**Cost.** A valid proposal whose calls fail in three outages also loses the extension of its deadline.
