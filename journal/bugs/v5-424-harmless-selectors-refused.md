# V5-424: a policy document or a disabled remote state gets a plan refused

Found by a model that tested the second fixes of [V5-301](v5-301-selector-drops-mark.md) and [L17](l17-old-name-from-secret.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

| Refused without cause | Cause | State |
|---|---|---|
| `one(aws_launch_template.web[*].name)`, with a secret within `try` in `user_data` | The reference of a splat had no attribute, so each argument counted | Fixed for `count`. With `for_each`, the name after a splat is an instance key |
| That template in a module named `data`, and `local.names[var.stage]` in one named `ephemeral` | The module's name was taken for the mode of a resource | Fixed by `trimModules` |
| A secret within `try` in the `sts:ExternalId` of a policy document, which is logged as a digest | The search does not know which value of the document has the selector | Open |
| The removal of a `for_each` instance that refers to a remote state with `count = 0` | A remote state always counts as a copy | Open |

**Tests.** Those with this ID in `terraform/selectors_test.go`. The fixed cases also pass with OpenTofu. The expected failures are `TestSelectorInAnExternalIDIsNotRefused` and `TestRemoteStateThatNeverHadAnInstanceIsNoSecret`.

**Why two stay open.** The exception that copies have for an unchanged document relies on marks to refuse a listed value, and a selected value has none. With that exception, a selected `resources` would be logged. A safe fix must evaluate the `variable` of each condition, also in dynamic blocks, and was not tried.
A remote state that never had an instance leaves the same state as one that an earlier targeted run has disabled, after it had returned a secret. Passing the first would reopen [V5-421](v5-421-data-source-without-values.md) for the second.

## Closed in release 0.6

The [disclosure file](../decisions/terraform-disclosure-file.md) has replaced the analysis of origins. Both plans pass with their printed lines (`TestPublicValueBesideASecretPassesWithItsPrintedLines`).
The code and the other tests that are named above were deleted.
