# HB5: briefly cutting off a backlogged lineage escalated its backlog

Found by a model that tested the ledger with scripted agents.

**Symptom.** Ten valid proposals waited past their deadline for a rate-limited lineage. All escalated when that lineage was cut off, or when it returned.

**Cause.** One block without enough responsive validators ended the wait. A lineage can be unresponsive before its outage is logged, and its outage can end before its first ballots are ordered.

**Fix.** A validator counts toward the backlog for 10 s longer than it is responsive, and all count for 10 s after a wait for a lineage. See also [LE2](bug-le2-crashing-case-is-never-decided.md) and [LE4](bug-le4-zone-partition-escalates-backlog.md).

**Tests.** `TestPartitionOfABackloggedLineageEscalatesNothing`, `TestUnresponsiveValidatorsLeaveTheBacklog`, `TestGradualFailureOfRetryingJudgesEscalatesNothing`.

**Cost.** Blocks of version 3. Such an escalation comes up to 10 s later.
