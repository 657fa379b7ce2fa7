# V5-86: `apply` recorded a failed write as applied, and an applied one as failed

Found by a model that tested the Terraform connector.

**Symptom.** AWS denied the removal of a deposed public rule, and the log said `applied`. In another run, a deletion succeeded while the cluster had no quorum, and the retry recorded `failed`.

**Cause.** `applied` meant that no failure was known. The check skipped every object whose address was deferred, whatever its deposed key, and had no entry for a change without a write. The successes were kept only in memory.

**Fix.** `applied` needs the success of each write of the claim, by object. A change without a write, such as that of `terraform_data`, needs Terraform's success. That result is synced to the workspace as soon as it holds, and a rerun records it before it claims anything; see [V4-5](v4-5-claim-without-result.md).

A kill between the provider's answer and the sync still gives `failed`, whose note says that writes may have taken effect.

**Test.** `TestWorkspaceIsAppliedOnlyAfterAWriteForEachOfItsChanges` and `TestClaimGetsItsResultAfterACrashAtEachStep`.

**Cost.** A plan with an approved `terraform_data` is recorded as failed whenever Terraform fails.
