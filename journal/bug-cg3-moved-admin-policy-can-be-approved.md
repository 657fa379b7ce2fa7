# CG3: a policy that moved to a new role counted as already granted (partly fixed)

**Found** by a model that tested the connectors' fixes.

**Symptom.** A permanent `iam:*` for `one(aws_iam_role.new[*].id)` escalated instead of being refused.

**Cause.** The fix of CE1 took each unresolved principal of an unknown policy for the old one.

**Fix.** The evaluator traces the IDs of principals. The old principal is assumed only if the plan postpones a data source other than a policy document, or replaces a principal under its name. In those plans the bug remains for a principal that cannot be traced, because a refusal would bring back CE1.

**Failed attempts.** Taking an untraceable principal for a new one refused unchanged policies, first as CE1 and then as [CH2](bug-ch2-unchanged-policy-with-computed-role-refused.md).

**Test.** `TestPolicyThatMovesToANewRoleIsNewAccess`. `TestPolicyThatMovesToAnUnresolvedRoleIsNewAccessDespiteAPostponedRead` is expected to fail.

**Cost.** An unchanged unknown policy is judged as new access if its role is an unknown attribute of another managed resource, as before CE1.
