# V5-453: a template can select a logged name with a secret that it reads itself

Found by a model that tested the fixes of [V5-420](v5-420-template-fails-on-secret.md) to [V5-424](v5-424-harmless-selectors-refused.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** A template has `${names[sensitive(file("tenant.txt"))]}`, and `name = templatefile(...)` logs the selected name. A secret in the call's arguments does not leak.

**Cause.** The index drops the mark. A saved plan contains neither the template nor the files that it reads, so it does not differ from that of a template without a secret.

**Failed attempt.** Each template that reaches a listed argument counted as a sensitive selector. That hid the name in the test, but four other tests showed that templates without a secret were then refused, also those that only set a `count` or another resource's policy.
The attempt was dropped, because every IAM policy from `templatefile` would need a declaration, and that declaration covers all templates and so restores the leak. Reading the template from the disk would not bind it to the plan.

The expected failure is `TestNameThatATemplateSelectsWithItsOwnSecretIsNotLogged`.

## Closed in release 0.6

The [disclosure file](../decisions/terraform-disclosure-file.md) has replaced the analysis of origins. The selected name needs a line (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`, and with OpenTofu `TestOpenTofuPlansThatDifferOnlyInASecretLogTheSameChanges`).
The code and the other tests that are named above were deleted.
