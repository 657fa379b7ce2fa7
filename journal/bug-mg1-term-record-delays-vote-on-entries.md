# MG1: the record of a term delayed its first vote on entries

Found by a model that tested the fix of [MF4](bug-mf1-to-mf5-watermark-regressions.md). With 1.1 s for each sync of the watermark, no term committed.

- **Cause.** The vote of round 1 began a background write, so that of round 3 waited for two syncs.
- **Fix.** A certified term is recorded from round 3 on, in the same write as any entries, or when it is abandoned.
- **Test.** `TestTermIsRecordedWithItsFirstCheckpointOrAtItsEnd`.
- **Cost.** A term stays unrecorded for two more rounds, which widens the limit of [ME2](bug-me1-me2-restore-drops-empty-blocks.md).
