# CD2: a postponed policy document hid a permanent grant

**Found** by a model that tested the connectors and clients.

**Symptom.** With one unknown ARN in an `aws_iam_policy_document`, operators approved `iam:*` on `*` and saw only `(unknown)`.

**Cause.** The policy was unknown, and the mapping ignored the inputs of the postponed read.

**Fix.** It follows the policy's reference to the document, judges the known actions and resources of each statement whose conditions are known, and shows the statements as `policy_statements`.
With a saved plan, it does the same for the argument of `jsonencode`, a template whose unknown parts are inside JSON strings, the unknown inputs of a document, and a role's `inline_policy`.
The resource still escalates, so an error of the evaluator cannot commit a plan.

**Test.** `TestKnownStatementsOfAPostponedDocumentAreJudged`, `TestKnownStatementsOfAnUnknownJSONEncodeAreJudged`, `terraform/partialpolicies_test.go`.

**Open.** The JSON alone has no part of a partly unknown `jsonencode` (`TestKnownStatementOfAnUnknownPolicyIsRefusedWithJSONAlone`).
A saved plan lacks the file of `templatefile` too. A statement that an unknown input may override is skipped, because a refusal could be wrong.
So is a template with an unknown part outside a string. One that is an operand of another expression is not read; no fix was tried for that.

**Cost.** Those statements need evidence, and a permanent one is refused as in any other policy.
