# CE5: common expressions hid a permanent grant

**Found** by a model that tested the connectors' fixes.

**Symptom.** Operators approved an unseen `iam:*` that passed through `one`, `join`, `lookup` or a source document with a `Sid`.

**Cause.** The functions lost the origin of an unknown value, and each statement with a `Sid` counted as overridden.

**Fix.** `one` and `join` keep a single element. A statement is dropped only if a later input has its `Sid`, or is unknown.

**Test.** `TestKnownStatementsPassThroughFunctions`, `TestStatementWithASidIsJudgedUnlessALaterOneMayOverrideIt`.

**Cost.** None.
