# N41: `resolve --plan` approved a foreign change that passed the gate alone

**Found** by a model that followed up other finds.

**How it showed.** A change with `"Terraform": {"Plan": ID}` was approved with that plan, and the gate took it for a change outside any plan.

**Cause.** The queue read the member without regard to case, and the gate exactly.

**Fix.** Both call `verify.FindPlanID`.

**Test.** `TestOnlyTheMemberThatTheGateReadsNamesAPlan`.

**Cost.** None.
