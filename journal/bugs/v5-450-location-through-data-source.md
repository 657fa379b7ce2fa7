# V5-450: a sensitive account or region was logged through a data source

Found by a model that tested the fixes of [V5-420](v5-420-template-fails-on-secret.md) to [V5-424](v5-424-harmless-selectors-refused.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** With a sensitive `role_arn`, a new topic's name from `aws_caller_identity` logged the account. With a selected region, a role's name from `aws_region` logged the region.

**Cause.** The check of V5-422 looked only at the location of the changed resource. A new resource with an unbound account has no account, and a role has no region.

**Fix.** If a provider's location is sensitive and its value is not declared public, each computed attribute that contains it counts as an unmarked copy. So does each result of a data source in that location. A data source that shows no location can have any of the plan's.

**Test.** `TestSensitiveLocationIsNotLoggedThroughADataSource`. With OpenTofu, both cases are now errors for both secrets.

**Cost.** Such a plan has the costs of any unmarked copy until `declog_public` lists the location. If no resource of the plan shows the location, it must list the data source's attribute. Each further account or region in such a plan must be listed too, because the search does not tell providers apart.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
