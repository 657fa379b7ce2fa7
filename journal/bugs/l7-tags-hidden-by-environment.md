# L7: a hold tag that the environment hid permitted a deletion

Known since release 0.4; a model that tested the Terraform connector reproduced it.

**Symptom.** With `TF_AWS_IGNORE_TAGS_KEYS=legal-hold`, `apply` deleted a log group with that tag.

**Cause.** The commands examined the provider's block `ignore_tags`, but not the variables with the same effect.

**Fix.** Every command except `record` fails while a variable `TF_AWS_IGNORE_TAGS_*` is set. The providers of `apply` inherit its environment, so its read before the write also shows a tag that was hidden only while planning. `gate` cannot notice that case: the plan equals that of an object without the tag.

**Test.** `TestEnvironmentThatHidesTagsIsRefused`.

**Cost.** Pipelines must move such keys into `ignore_tags`.

**A second model checked that argument.** The plans are equal, but a refusal needs no difference between them. Under `gate`, each deletion that can destroy data now escalates, and says that the plan can lack a protecting tag. Only a store that must be empty commits. The test is `TestDeletionCommitsOnlyIfItDestroysNoUnseenData`.

A freeze that the variable hid from a group or principal in the plan was still missed. The same refusal would have let `gate` commit no rule of an existing group and no grant, so it was first not made.
It is made now, because `declog plan --create` gives the harmless twin a way to commit: it plans in its own environment, which it checks. See [V5-80](v5-80-owner-restriction-missed.md). The tests are `TestChangeThatDependsOnExistingTagsCommitsOnlyInARefreshedPlan` and `refresh.txtar`.
