# CE1: an unchanged inline policy was refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** A module's `depends_on` postponed the data sources of a role and its policy document. The existing permanent grant was refused.

**Cause.** The fix of CD2 judged the statements for an unknown principal, which had no earlier grants.

**Fix.** A reference to `data.aws_iam_role` gives that role's name. If the plan does not show the principal of an unknown policy, the resource's old principal decides what was granted before.

**Test.** `TestUnchangedPolicyOfAnUnknownRoleEscalates`.

**Cost.** Operators can approve the move of such a policy to an unknown principal. They see its statements.
