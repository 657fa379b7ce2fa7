# FE5: a string function or an override file hides `iam:*`

Found by a model that tested the fixes of the connectors. It is an open remainder of [CD2](bug-cd2-postponed-document-hides-grant.md).
A partly unknown `jsonencode` passed through `compact` or `trimspace`, or an override file set its resource's name. The plan escalated, the review lacked `iam:*`, and the gate passed after the approval.

**Cause.** The results of those functions, and of `chomp` and `format`, lack the unknown ID that selects the policy's statements. `findArguments` returns nothing for a block that is declared twice.

**Fix.** None was tried.

**Test.** `TestKnownStatementBehindAStringFunctionOrAnOverrideFileIsRefused` is expected to fail.

**Cost.** None.
