# CG5: an empty override document hid each statement with a Sid

**Found** by a model that tested the connectors' fixes.

**Symptom.** A permanent `iam:*` in a postponed document was neither judged nor shown.

**Cause.** A policy without statements counted as unreadable, and thus as able to override any Sid.

**Fix.** It overrides nothing.

**Test.** `TestEmptyOverrideDocumentKeepsStatements`. One case of `TestKnownStatementsOfAPostponedDocumentAreJudged` required this bug with the override `{}`; it now has an unreadable one.

**Cost.** None.
