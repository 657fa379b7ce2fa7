# V5-420: a fallback of `try` showed that a template had failed on a secret

Found by a model that tested the second fixes of [V5-301](v5-301-selector-drops-mark.md) and [L17](l17-old-name-from-secret.md), with OpenTofu, the AWS provider, a mock of AWS and a development cluster.

**Symptom.** The template has `${regex("^alpha", sensitive(file("tenant.txt")))}`, and `name = try(yamldecode(templatefile(...)).name, "not-alpha")` logged `not-alpha`.

**Cause.** The second fix of V5-301 counted only the arguments of a decoded template, because the first had refused each such expression without a secret. But a saved plan contains neither the template nor the files that it reads.

**Fix.** That exception is deleted. The plan does not tell a template with a secret from one without, so only a declaration can.

**Test.** `TestFallbackOfATemplateThatFailsOnASecretIsNotLogged`. `TestTryOfADecodedTemplateIsRefusedOnlyWithASensitiveArgument` required the exception, and is replaced by `TestTryOfATemplateIsRefusedUnlessTheFunctionAndItsArgumentsArePublic`.
With OpenTofu, two secrets gave different results before the fix, and two errors after it.

**Cost.** A template within `try` or `can` that reaches a listed argument needs `templatefile()` in `declog_public`, also without any secret. That declaration covers all templates.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
