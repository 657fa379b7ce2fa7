# LD3: a recovered lineage's final error postponed an escalation

Found by a model that tested the [fix of LB1](bug-lb1-outage-postpones-unrelated-escalation.md).

**Symptom.** A proposal waited during an outage, and the recovered agents answered the repeated call with a final error. It escalated after ten times `decision_deadline_ms`; the previous release needed one.

**Cause.** `isInBacklog` counted each judge failure of a recovered validator as a queued call. A second failure changes no vote, so the ledger did not learn that the call had ended.

**Fix.** Once the deadline has passed, such a validator sends a failure notice, and the ledger no longer waits for it. That also covers timeouts and repeated retryable errors, but no rate limits.
The validator first waits for a verdict on the probe or another case, so the start of a second outage escalates nothing. A liar gains nothing, since it could as well abstain.
The notice is encoded like a [refutation](bug-n26-commit-despite-unconfirmed-dissent.md), and appears in no entry.

**Rejected.** A shorter extension would escalate valid proposals in the backlog after a long outage. A final abstention would count as dissent. A second provisional one looks like a retransmission.

**Tests.** `TestRepeatedFailureOfAReturningLineageDoesNotExtendTheDeadline`, `TestSecondOutageDoesNotEscalateTheBacklog`, `TestFinalErrorOfARecoveredLineageDoesNotExtendTheDeadline`.

**Cost.** Blocks of version 3, and one bitmap in snapshots for each proposal with a notice.
