# RA1: a postponed parameter change made judges assess proposals twice

**Found** by a model that tested the fix of [CK1](bug-ck1-epoch-change-judges-proposals-twice.md).

**Symptom.** When lineage outages postponed parameter changes, 9 of 1,075 proposals were judged twice.

**Cause.** A block without an action can end the postponement, and so close admission before its own attempts, which were judged early.

**Fix.** No attempt is judged before its admission while the epoch is ending.

**Test.** `TestNoDrawIsPredictedWhileADrainIsPostponed`.

**Cost.** Two more rounds for each attempt during a postponement.
