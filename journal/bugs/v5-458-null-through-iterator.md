# V5-458: a secret selected a logged name through `each.value` and `merge`

Found by a model that tested the fixes of V5-451 and V5-455. It also wrote the repair.

**Symptom.** `merge({name = ...}, each.value.overrides).name` logged the default name if a secret had made `overrides` null.

**Cause.** The search for such conditions did not follow `each.value`. V5-455 had also narrowed a selector to the members that are read inside it.

**Fix.** The search follows a merged iterator into `for_each`.

**Test.** `TestSensitiveConditionThatReachesMergeThroughAnIteratorIsASelector`.

**A failed attempt.** The first repair also extended a selector to every member that its argument reads. A further model found that this refused `try(each.value.custom_policy, each.value.policy)` for a policy from a template, so that part was undone.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
