# V5-452: an old name from a removed `aws_region` was logged

Found by a model that tested the fixes of [V5-420](v5-420-template-fails-on-secret.md) to [V5-424](v5-424-harmless-selectors-refused.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** A log group was named after `data.aws_region.r.id`, whose `region` was sensitive. After the removal of both blocks, the deletion logged the region.

**Cause.** `aws_region` and `aws_availability_zones` were listed as returning no secret, but each returns its argument.

**Fix.** They are harmless only while the plan has their block, and its arguments are public. They, `aws_caller_identity` and `aws_partition` are not harmless if a provider's location is sensitive.

**Test.** `TestOldNameFromAnAbsentLocationSourceIsLoggedOnlyIfTheLocationIsPublic`. One row of `TestOldIdentifierIsNotLoggedIfItsDependencyHasLeftThePlan` required the leak; it now requires a digest, and a new row for `aws_partition` requires the name. With OpenTofu, the case is now an error for both secrets.

**Cost.** The deletion of a data store or a `for_each` instance together with such a data source needs `declog_public`, also without any secret, as for other data sources.

A model that tested the fix met this cost in an ordinary plan: the removal of a module with `data "aws_region"` and a log group.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
