# L7: a hold tag that the environment hid permitted a deletion

Known since release 0.4; a model that tested the Terraform connector reproduced it.

**Symptom.** With `TF_AWS_IGNORE_TAGS_KEYS=legal-hold`, `apply` deleted a log group with that tag.

**Cause.** The commands examined the provider's block `ignore_tags`, but not the variables with the same effect.

**Fix.** Every command except `record` fails while a variable `TF_AWS_IGNORE_TAGS_*` is set. The providers of `apply` inherit its environment, so its read before the write also shows a tag that was hidden only while planning. `gate` cannot notice that case: the plan equals that of an object without the tag.

**Test.** `TestEnvironmentThatHidesTagsIsRefused`.

**Cost.** Pipelines must move such keys into `ignore_tags`.
