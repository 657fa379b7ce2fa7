# V5-455: a secret or template beside the member that is read failed a plan

Found by a model that tested the fixes of [V5-420](v5-420-template-fails-on-secret.md) to [V5-424](v5-424-harmless-selectors-refused.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** The fixes of V5-422 and V5-423 refused these, which passed before:

- `try(each.value.name, each.key)`, if another member came from `templatefile`, or if `for_each` was a resource with a password;
- `try(local.c.db.name, "x")` beside `local.c.db.password`;
- a provider's sensitive `external_id`, in JSON syntax or in a `dynamic` block. The error advised declaring that secret public.

**Cause.** The search compared only the first member name of a reference, none for a function call or an iterator, and took a block in JSON syntax for one argument.

**Fix.** It compares the whole path with nested object and tuple constructors (`memberpaths.go`). If `for_each` is a plain reference, the path continues with the iterator's. A name that is not constant ends a path, so that all members count.
The role blocks of a provider in JSON syntax are split into their arguments. The error for a location names only the location as a value to declare.

**Tests.** Those with this ID in `terraform/selectors_test.go` and `terraform/providerlocations_test.go`. With OpenTofu, the five cases now pass.

**Remainder.** [V5-456](v5-456-refusals-without-a-secret.md) and [V5-457](v5-457-sibling-behind-second-reference.md).

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
