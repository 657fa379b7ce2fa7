# V5-423: `can` showed whether a decoded secret had a member

Found by a model that tested the second fixes of [V5-301](v5-301-selector-drops-mark.md) and [L17](l17-old-name-from-secret.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** With `contracts = jsondecode(var.contracts)` as a local value, `can(local.contracts.alpha) ? "has-alpha" : "lacks-alpha"` logged `lacks-alpha`.

**Cause.** A plain reference in `can` or `try` was no selector, on the assumption that its failure depends on no scalar. The members of a decoded value depend on the secret string.

**Fix.** Every argument of `can`, and every one but the last of `try`, is a selector. For a plain reference, the search ends at the attribute of a resource, which counts if it is marked or is a copy.
Following the resource's arguments too was rejected on paper: a module's `try(aws_iam_role.this[0].arn, "")` would fail for each role with a secret or a template in its policy.
A selector on `each.value` now taints only its own argument, so `password = try(each.value.password, null)` does not block the resource.

**Tests.** Those with this ID in `terraform/selectors_test.go`. With OpenTofu, the pairs for a local value, a `for` expression, `each.value` and `terraform_data` gave different entries before the fix, and errors after it.

**Cost.** `name = try(each.value.name, "web")` is an error if any member of `for_each` is sensitive or comes from an undeclared template, and likewise for a variable. `lookup` passes, but the user cannot edit a third party's module, and must then pass the secret in another variable.
[V5-455](v5-455-sibling-of-selected-member.md) has reduced that cost.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
