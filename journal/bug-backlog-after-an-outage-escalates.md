# The backlog of a returning lineage escalated at its deadline

Suspected by a model that reviewed the fixes, and reproduced in the simulator.

**Symptom.** A valid proposal waited through an outage. The lineage returned with a rate limit, and the proposal escalated before its judges had seen it.

**Cause.** Only validators without any answer counted as a backlog. These had abstained during the outage, and such an abstention stays in the table while the repeated call is queued.

**Fix.** If a proposal was pending during a logged outage, usable validators whose judges have failed on it count as a backlog.

**Test.** `TestBacklogOfAReturningLineageExtendsTheDeadline`.

**Cost.** Blocks of version 3. If the judges fail on such a proposal again, it escalates after ten deadlines instead of one.
