# T4: new access counted as a narrowing

**Found** by a model that tested the fixes of N93 and G9, which caused it.

**Symptom.** A plan replaced a group or role and moved its wide rule or grant to another one. That escalated as a narrowing, and passed on an approval.

**Cause.** The mapping guessed that a local leads to the plan's only new group, and took a reference in the JSON for the whole expression. The JSON omits templates and functions.

**Fix.** `terraform/expressions.go` follows the expression in the saved plan's sources, through selections only: locals, module variables, outputs, constructors and indexes. Anything else proves nothing.
No rule on the JSON can work for a role: it is the same for `role.id` and `"${role.id}-production"`.

**Tests.** `TestRuleNarrowsOnlyInTheReplacementOfItsGroup`, `TestPolicyNarrowsOnlyIfItsRoleIsReplacedUnderTheSameName`.

**Cost.** With the JSON alone or an encrypted plan, only a rule's direct reference to its group is followed (N93).
