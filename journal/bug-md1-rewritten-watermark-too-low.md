# MD1: a lost watermark was replaced with one that was too low

Found by a model that reviewed the fix of [MC1](bug-mc1-corrupt-watermarks-fork.md). In the simulator, two signers of an entry lost their watermarks and recovered. After a second restore they began another history with a validator that had missed the entry.

**Invariant.** [protocol.md](../docs/internals/protocol.md#start-up-recovery) states it. MC1's test assumed that an intact record covers all that its validator has signed, and nothing checked that.

**Cause.** After recovery, the first view or vote wrote its checkpoint's height. That trails recovery's certificates by up to several blocks, and can even belong to an epoch that has ended.

**Fix.** A missing or corrupt record stays so until a checkpoint exceeds the certified height at the end of recovery. Earlier votes need no record, because a lost one denies nothing.

**Rejected.** Writing that certified height at once. No disk need have its certificate yet, and after an epoch's last block it exceeds the next epoch's origin, while it still covers no signature of that epoch.

**Tests.** `TestRewrittenWatermarksPermitNoSecondHistory`. `TestIntactWatermarkCoversCertifiedEntriesAndEpochEnds` compares all records with all certificates under random restores, losses, partitions and epoch changes; 18 of 40 seeds failed before the fix.
Six reinstallations of a real process on an idle log did not hit the window.

**Cost.** A validator has its watermark again a few blocks after its recovery. A restart in that time counts as another reinstallation.
