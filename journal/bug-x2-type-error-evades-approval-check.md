# X2: a missing or mistyped member evaded the check of approvals

**Found** by a model that tested the fixes of G11 and L3.

**Symptom.** A grant with `"actions": "*"` or `"duration_hours": "87600"`, or without a duration, was approved, and passed the gate.

**Cause.** Of the errors in a rule's evaluation, only the cost limit counted as a violation.

**Fix.** Every error of a rule that reads no evidence counts. The first fix exempted missing members, for the sake of changes of another form.
But no check can tell a harmless `client_group` from `cidr_blocks: ["0.0.0.0/0"]`, or knows an executor's default.

**Test.** `TestMissingOrMistypedMemberDoesNotEvadeARule`. Its rule for a group on port 22 was approvable before, and is now refused.

**Cost.** A harmless change with a wrong type must be submitted again. One of another form needs its own action name, or a rule that tests the member with `has`.
