# ME4: a relocated validator adopted another's watermark of d22e779

Found by a model that tested the fix of [MD2](bug-md2-shared-watermark-directory.md). Two validators lost their hosts and were started beside a third one's key. They vouched for its height from before the upgrade, and the log forked.

- **Cause.** The old record names no owner, and each validator that was new to the directory copied it.
- **Fix.** A validator without a data directory or a first-start marker does not copy it if another record in the directory is higher. Its watermark counts as lost.
- **Failed.** Refusing it on either condition alone discarded validators' own records ([MF3, MF5](bug-mf1-to-mf5-watermark-regressions.md)).
- **Open.** A validator that is relocated with a backup, or beside owners that have not voted since the upgrade (MG4), still copies it. With a backup of version 2, it has the same files as one that always shared the directory.
- **Test.** `TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease`, with expected failures for both.
- **Cost.** A validator that is upgraded late in a shared directory, and with an empty disk, needs witnesses.
