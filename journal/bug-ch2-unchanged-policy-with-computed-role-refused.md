# CH2: an unchanged policy with a computed role was refused (partly fixed)

**Found** by a model that tested the connectors' fixes.

**Symptom.** A policy with a postponed document and the role `terraform_data.settings.output.role` was judged as new access.

**Cause.** The fix of CG3 assumed that only a postponed read or a replacement hides the name of an existing principal.

**Fix.** That part is undone for a plan that creates no principal of the type: the resource escalates. If the plan creates one, the bug remains, because an untraceable role can be either.

**Test.** `TestUnchangedPolicyWithAComputedRoleEscalates`. `TestUnchangedPolicyWithAComputedRoleEscalatesDespiteANewRole` is expected to fail.

**Cost.** CG3 also remains for a policy that moves to an unknown, existing principal: it escalates instead of being refused.
