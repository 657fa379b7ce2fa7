# CL4: a role's partly unknown `inline_policy` hid `iam:*` in a `.tf.json` file

**Found** by a model that tested the fixes of the connectors. It is a remainder of [CD2](bug-cd2-postponed-document-hides-grant.md).

**Symptom.** The plan escalated, the review lacked the statement, and the gate passed after the approval.

**Cause.** Only blocks in native syntax were evaluated. In JSON syntax, a block parses as an argument.

**Fix.** `evaluateBlockPolicies` also evaluates the `policy` of each object in that argument.

**Test.** `TestKnownStatementsOfAnInlinePolicyInJSONSyntaxAreJudged`.

**Open.** A `dynamic` block in JSON syntax is not read (`TestKnownStatementOfADynamicInlinePolicyInJSONSyntaxIsRefused`). No fix was tried.

**Cost.** That of CD2.
