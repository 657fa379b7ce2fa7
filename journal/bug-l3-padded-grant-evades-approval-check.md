# L3: 800 other actions hid a forbidden one from the check of approvals

**Found** by a model that tried to break the fixes.

**How it showed.** Such a grant of `iam:AttachRolePolicy` was approved, and passed the gate.

**Cause.** A rule that exceeded the cost limit did not count as broken.

**Fix.** It does if it reads no evidence, because no judge could endorse that change either.

**Test.** `TestApprovalIsSubjectToExactlyTheRulesForItsResource`.

**Cost.** A grant of several hundred actions must be split.
