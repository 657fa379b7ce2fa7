# V5-456: a region from a template, or a disabled parameter, fails a plan without a secret

Found by a model that tested the fixes of [V5-420](v5-420-template-fails-on-secret.md) to [V5-424](v5-424-harmless-selectors-refused.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

Both passed before those fixes.

| Refused | The plan that looks the same, and has a secret |
|---|---|
| A provider's region from `yamldecode(templatefile(...))` | The template returns a part of `sensitive(file(...))`. The provider drops that mark, and each change would log the region ([V5-422](v5-422-selected-value-in-other-attributes.md)) |
| The removal of a `for_each` instance that refers to an `aws_ssm_parameter` with `count = 0` | An earlier targeted run has disabled the data source, after it had returned a secret ([V5-421](v5-421-data-source-without-values.md)) |

Passing either would reopen that leak, so both stay. The expected failures are `TestRegionFromATemplateWithoutASecretIsNotRefused` and `TestRemoteStateThatNeverHadAnInstanceIsNoSecret`.

A model that tested the fixes found a further case. A provider's `role_arn` from a template fails each new resource that reads the caller's identity.

## Closed in release 0.6

The [disclosure file](../decisions/terraform-disclosure-file.md) has replaced the analysis of origins. Both plans pass with their printed lines (`TestPublicValueBesideASecretPassesWithItsPrintedLines`).
The code and the other tests that are named above were deleted.
