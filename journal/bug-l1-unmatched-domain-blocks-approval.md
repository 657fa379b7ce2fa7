# L1: a rule for other resources blocked an approval

**Found** by a model that tried to break the fixes.

**How it showed.** A policy for `production/` made a change of `staging/` impossible to approve. No release had this.

**Cause.** The [check of approvals](bug-g11-refused-plan-becomes-approvable.md) applied every policy with the action.

**Fix.** It skips a policy whose `match` is false whatever the content.

**Test.** `TestApprovalIsSubjectToExactlyTheRulesForItsResource`.

**Cost.** None.
