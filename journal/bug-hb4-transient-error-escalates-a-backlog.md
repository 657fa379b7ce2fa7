# HB4: one transient agent error escalated a backlog at its first deadline

Found by a model that tested the ledger with scripted agents. d22e779 has it too.

**Symptom.** 24 valid proposals queued at a slow lineage whose agent connections were reset once. Over 20 escalated, although no agent of that lineage had received most of them. One `UNAVAILABLE` among rate limits did the same.

**Cause.** A validator abstains at the second failure of a case, so that the panel widens, and an open circuit breaker fails every queued case twice. The ledger waited for such validators only after a logged outage.

**Fix.** An abstention for a retryable error carries a retry notice, and the ledger counts that validator as part of the backlog, unless it is unusable during a waiver.
The [failure notice](bug-ld3-recovered-lineage-postpones-escalation.md) ends the wait after a final error, or three retryable ones in a row from a judge that otherwise works. Calls that the circuit breaker refuses do not count.

**Rejected.** Without the abstention, panels would widen later, and an entry would not show that the agents were down.

**Test.** `TestTransientErrorsDoNotEndTheWaitForABacklog`.

**Cost.** Blocks of version 3, a few bytes for each such abstention, and one more bitmap per proposal in snapshots.
If more than `f` agents are down without an outage, a proposal that needs them escalates after ten deadlines instead of one.
