# LB1: one lineage's outage postponed the escalations that another caused

Found by a model that tested the fixes of the ledger.

**Symptom.** During a waived outage, a case on which another lineage's agents failed escalated after ten deadlines instead of one.

**Cause.** Every judge failure on a proposal from the time of an outage counted as a backlog, but only a validator that recovers repeats its calls.

**Fix.** The ledger records when each validator was last unusable during an outage, and waits only for those that have since recovered.

**Test.** `TestOutageOfAnotherLineageDoesNotExtendTheDeadline`.

**Cost.** One height per validator in each snapshot, from an outage to the end of its epoch.
