# C7x: a backup that follows the earlier manual did not continue on new hosts

Found by a model that tested the fix of N3. The whole cluster stopped, and keys and data were restored without watermark directories. No validator signed.

**Cause.** No validator is a witness. They are in exactly the state of founders that were restored from backups of an epoch that has ended, so continuing automatically would bring N3 back.

**Fix.** An upgrade step: create `first-start` in each watermark directory. The manual has it, and the cause in `declog status` names it for backups.

**Test.** `TestBackupWithoutWatermarksContinuesAfterTheStepThatStatusNames`. The step was also run on data of release d22e779.

**Cost.** One manual step, and a restore without it waits.
