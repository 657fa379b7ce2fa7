# V5-422: a selected value was logged through `tags_all`, an ARN or a provider's region

Found by a model that tested the second fixes of [V5-301](v5-301-selector-drops-mark.md) and [L17](l17-old-name-from-secret.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** With `local.names[var.secret]` in a tag, another resource's name logged it from `tags_all`. In a task definition's `family`, an update logged it in the ARN. In a provider's `region`, each change logged it, and so it did `trimsuffix(var.secret, "a")`.
The model that fixed it found three more ways: a reference to the whole resource, the name of a Kubernetes object, and a provider's role, which selects the account.

**Cause.** The search for selectors followed only the arguments that were thought to reach an attribute, and started only from listed arguments. Nothing traced the arguments of a provider.

**Fix.**

- The search follows every argument of a resource, unless the attribute that is read is a listed one, an ID or an ARN of a managed AWS resource.
- A sensitive selector counts wherever an unmarked copy in an unlisted argument does, so the identifier becomes a digest or a wildcard.
- A region, project or account is an error if the references of a provider's argument lead to any sensitive value or copy (`providerlocations.go`).

**Tests.** Those with this ID in `terraform/selectors_test.go` and `terraform/providerlocations_test.go`. With OpenTofu, the pairs for the tags, the whole resource, the ARN and both regions gave different entries before the fix, and equal results after it.

**Cost.** A sensitive `role_arn` needs the account ID in `declog_public`. One provider block's secret counts for the resources of all blocks. With the JSON alone and any secret, a region or role from a local value needs a declaration too, and an identifier that can contain one is a wildcard.

**Not covered.** The account to which an access key belongs does not count as derived from that key.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
