# V5-454: the log shows an absence that a secret has determined

Found by a model that tested the fixes of [V5-420](v5-420-template-fails-on-secret.md) to [V5-424](v5-424-harmless-selectors-refused.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

The model that fixed [V5-451](v5-451-further-selectors.md) added the first and the last case.

| The log shows | Why it stays |
|---|---|
| The instances of a resource whose own `count` is sensitive | A change must name its instance, so only a refusal hides it. That would fail each `count = var.token != "" ? 1 : 0`, also in a third party's module |
| That an index or `try` on a secret gave `null` for a listed argument | An unset argument is not searched. Before [V5-423](v5-423-can-tests-member-of-secret.md), a selector on `each.value` refused the whole resource, which hid this case for `each.value` only. Searching unset arguments would fail `try(each.value.kms_key_id, null)` wherever the secret's member cannot be traced |
| That `merge` got a `null` that a secret selected, if the `null` is not a literal of that condition | The search evaluates nothing, so it would have to count every condition behind an argument of `merge` |

These refusals were judged on paper, and were not built. The expected failure is `TestAbsenceThatASecretDeterminesIsNotLogged`.

## Closed in release 0.6

The [disclosure file](../decisions/terraform-disclosure-file.md) has replaced the analysis of origins. Each instance, each unset attribute and each merged name needs a line (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`, `TestLineOfAValueDoesNotPermitItsAbsence`). Readers still see which of several permitted lines occur, and that a permitted instance is absent.
The code and the other tests that are named above were deleted.
