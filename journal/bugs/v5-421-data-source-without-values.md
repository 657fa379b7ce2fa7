# V5-421: a copy from a postponed, disabled or removed data source was logged

Found by a model that tested the second fixes of [V5-301](v5-301-selector-drops-mark.md) and [L17](l17-old-name-from-secret.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** A deletion logged a name that came from a secret through a data source whose values the plan lacked:

- the reversed description of a role, which equaled a sensitive variable, if `aws_iam_role` was postponed, or disabled in an earlier run;
- a secure parameter in clear text, through a postponed `aws_ssm_parameter` and `aws_arn`;
- the `service_name` of a removed `aws_service_principal`, in clear text.

**Cause.** A configured data source without values counted as harmless if its arguments were public. That says nothing about its result. `aws_service_principal` was wrongly listed as returning no identifier.

**Fix.** Such a source counts as a copy unless the plan has no sensitive value and its type is on an allowlist: the read-only AWS types whose schema, in version 6.46, has no sensitive attribute. `aws_service_principal` has no exception any more.
The exception for ephemeral resources also matched each resource in a module named `ephemeral`, and no longer does.

**Tests.** Those in `terraform/absentsources_test.go`. Two rows of `TestDataSourceWithoutValuesCountsOnlyIfItCanHaveReturnedACopy` required the name in the log beside a secret, which is the leak. They now require a digest, and two new rows without a secret require the name.
With OpenTofu, the pairs of secrets gave different entries before the fix, and errors after it.

**Cost.** If an object depended on such a source, its deletion logs digests and wildcards, as does an update whose block does not set each identifier. The deletion of a data store or a `for_each` instance needs the source or the resource in `declog_public`. For a removed `aws_service_principal`, as for other removed sources, that holds without any secret. Counting every such source would be simpler, but the first fix of L17 did that and refused plans without any secret.

**Remainder.** If the secret itself has left the plan, the case is [L17](l17-old-name-from-secret.md).

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
