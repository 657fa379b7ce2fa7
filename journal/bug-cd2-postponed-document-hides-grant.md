# CD2: a postponed policy document hid a permanent grant

**Found** by a model that tested the connectors and clients.

**Symptom.** With one unknown ARN in an `aws_iam_policy_document`, operators approved `iam:*` on `*` and saw only `(unknown)`.

**Cause.** The policy was unknown, and the mapping ignored the inputs of the postponed read.

**Fix.** It follows the policy's reference to the document, judges the known actions and resources of each statement whose conditions are known, and shows the statements as `policy_statements`.
With a saved plan, it does the same for the argument of `jsonencode`.

**Test.** `TestKnownStatementsOfAPostponedDocumentAreJudged`, `TestKnownStatementsOfAnUnknownJSONEncodeAreJudged`.

**Open.** The JSON alone has no part of a partly unknown `jsonencode` (`TestKnownStatementOfAnUnknownPolicyIsRefusedWithJSONAlone`).
A statement that another input may override is skipped, as is a template, or a document that another postponed one merges, or that a role's `inline_policy` takes. No fix was tried for these.

**Cost.** Those statements need evidence, and a permanent one is refused as in any other policy.
