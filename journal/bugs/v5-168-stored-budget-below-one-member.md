# V5-168: after the upgrade, one stopped validator stopped all commits

Found by a model that tested the fix of L24, which caused it.

**Symptom.** A stored profile had `--max-rejection-share 0.25` for lineages of three with `f` = 1, and so a rejection budget of 0. After the upgrade, one stopped validator stopped commits, and `status` had shown nothing beforehand.

**Cause.** The enforced minimum is `w_l - r_l`, which is then the whole lineage.

**Fix.** No rule keeps both promises under such a profile. To commit with one faulty member, the ledger must do without its vote; if that member is honest and slow instead, its rejection exceeds the budget after the commit. The ledger keeps the budget. Replacing the profile is a step of the upgrade: `status` exits with 1 and names it, and calibration refuses to derive such a profile again.

**Test.** `TestStoredBudgetBelowOneMemberIsAProblem` and `TestRejectionShareBelowOneMemberNeedsFOfZero`.

**Cost.** Until operators take that step, one stopped member stops commits, and a quarantine needs the larger share too. The first attempt only warned.

**Retest with version 6.** Unchanged: `TestStoredBudgetBelowOneMemberCommitsWithoutOneValidator` still fails as expected. The commit rule causes it, and the new data plane has kept that rule.
