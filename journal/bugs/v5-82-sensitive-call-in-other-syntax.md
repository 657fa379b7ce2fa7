# V5-82: a call of `sensitive()` in another syntax was missed

Found by a model that tested the Terraform connector; a review added `core::sensitive()` and a call inside a template file.

**Symptom.** A `.tf.json` file marked a local value, and `apply` committed a part of it in a deferred policy.

**Cause.** A plan lacks the marks of some unknown values, so `apply` follows references to a sensitive origin. It recognized one spelling of the call, in native syntax only.

**Fix.** The strings of JSON files are parsed as templates. Every function outside a list of those that add no mark counts as `sensitive()` (`terraform/functioncalls.go`).

**Test.** `TestEachCallThatCanMarkAValueBlocksTheFinalValuesThatDeriveFromIt` and `TestConstantOfASensitiveCallIsComparedInEachSyntax`.

**Cost.** A deferred policy from `templatefile` needs `"templatefile()"` in `declog_public`, which covers all calls of that function.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
