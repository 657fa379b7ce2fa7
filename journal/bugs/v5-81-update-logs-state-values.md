# V5-81: a role's new description logged its sensitive policy

Found by a model that tested the Terraform connector; a review added the policies of buckets, queues and keys.

**Symptom.** An older `aws_iam_role_policy` had a sensitive document. An update of the role's description logged that document in clear text, and proposed its statements as grants.

**Cause.** A role's state repeats its policies without their marks. Every listed value was logged unless a comparison found a secret in it, and the comparison held the whole document against the members of its parsed copy.

**Fix.** No comparison is needed any more for a value from the state (`terraform/statevalues.go`). An update logs a new value only if it changes and the resource's block sets it. Old values are digests. Booleans, identifiers and the old values of rules remain. An update of a role that keeps `inline_policy` proposes no grant, since it writes none.

**Test.** `TestValueThatOnlyTheStateHasIsNotLogged` requires equal log texts for two different secrets. It uses plans written in the test, not generated configurations run through OpenTofu.

**Cost.** Operators see less context, such as the old retention period, and must read it in the plan.
