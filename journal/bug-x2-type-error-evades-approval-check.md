# X2: a member of another type evaded the check of approvals

**Found** by a model that tested the fixes of G11 and L3.

**Symptom.** A grant with `"actions": "*"` or `"duration_hours": "87600"` was approved, and passed the gate.

**Cause.** Of the errors in a rule's evaluation, only the cost limit counted as a violation.

**Fix.** Every error of a rule that reads no evidence counts, except a missing member in a change outside the domain.

**Test.** `TestMemberOfAnotherTypeDoesNotEvadeARule`.

**Open.** A grant without `duration_hours` can be approved; `TestGrantWithoutADurationCannotBeApproved` is expected to fail. Counting a missing member would also forbid harmless changes of another form, such as a firewall rule for a group instead of a CIDR.

**Cost.** A harmless change with a wrong type must be submitted again.
