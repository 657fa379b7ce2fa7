# CK1: a parameter change made judges assess proposals twice

**Found** as a lead by a model that tested the ledger with scripted agents.

**Symptom.** With 20 parameter changes under load and no fault, nearly all of 15 validators called their judges twice for 16 of 1,397 proposals. The first verdicts counted nowhere.

**Cause.** Validators start to judge when a block is proposed, if they predict that the ledger will count the attempt. The prediction ignored the block's own actions, which precede its attempts and can close admission.
The next epoch has no record of the first calls.

**Fix.** In a block with a valid configuration change or suspension, attempts are judged only after their admission. An invalid action has no such effect, so a liar cannot delay every block.

**Not covered.** A retry in the next epoch calls the judge again if its first attempt was orphaned or never became available; see [P4](bug-p4-restart-forgets-a-draw.md).

**Test.** `TestNoDrawIsPredictedBesideAnActionThatChangesAdmission`.

**Cost.** Two more rounds for the attempts of such a block, and a second check of its action.
