# AJ3, AJ6: `status` misjudged the recovery of a lineage

Found by a model that tested the fix of [OD3](bug-od3-recovered-lineage-stays-blocking.md). A commit under a waiver counted as the recovery of a lineage that still hung (AJ3, a regression). An epoch change reported a recovered one again (AJ6).

**Cause.** The fix counted every commit, in a tracker that each epoch replaced.

**Fix.** Only a commit in the domain of the last escalation counts, and not if it waives that lineage. The tracker outlasts the epoch.

**Tests.** Those of OD3, each with further steps.

**Cost.** The tracker is in memory, so after a restart a recovered lineage can be reported [again](bug-ak4-other-domain-counts-as-recovery.md).
