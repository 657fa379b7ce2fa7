# AK4: after a restart, a commit in another domain counted as a lineage's recovery

Found by a model that tested the fix of [AJ3](bug-aj3-aj6-recovery-of-a-lineage.md). `status` exited with 0 while a lineage still hung on one domain's cases. It is a regression of the fix of OD3.

**Cause.** A restarted validator does not know the domain of the last escalation, and accepted any.

**Fix.** It requires a commit in each domain.

**Test.** `TestLineageRecoversAfterACommitAndAMinuteWithoutItsEscalations`.

**Cost.** After a restart, a recovered lineage is reported until each domain has committed, or until up to 17 commits have lowered its score, as at d22e779.
