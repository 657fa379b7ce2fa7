# G11: a refused change could be approved after its fourth submission

**Found** by a model that tested the clients and connectors.

**How it showed.** A plan that opens port 22 to everyone was refused three times, then escalated at the attempt limit, and passed the gate on the printed approval.

**Cause.** Such an escalation takes no votes, like one of a suspended or uncalibrated domain, and nothing else evaluated the obligations that read only the change.

**Fix.** `resolve`, `show`, `sign` and the ingress refuse the approval of a change that breaks such an obligation, also if a further member makes it match no domain.

**Test.** `TestNoApprovalOverridesARuleOnTheChange`.

**Cost.** Operators who want such a change must change the policy. A group with one such member cannot be approved until that member is denied.
