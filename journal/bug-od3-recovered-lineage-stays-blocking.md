# OD3: `status` reported a recovered lineage as blocking

Found by a model that tested the operator's tools. After a model had hung for five escalations, `status` called all domains blocked through 10 commits and a restart. d22e779 has it too.

**Cause.** The ledger's score of a lineage falls by 1 per commit, so it takes up to 17 commits to clear, however long they take.

**Fix.** A validator omits a lineage from `blocking_lineages` once a commit and a minute have followed the last escalation that names it. The ledger is unchanged.

**Tests.** `TestStatusStopsReportingARecoveredLineage` and `TestLineageRecoversAfterACommitAndAMinuteWithoutItsEscalations`.

**Cost.** A lineage whose escalations are over a minute apart, with commits between them, is reported only for a minute after each.
