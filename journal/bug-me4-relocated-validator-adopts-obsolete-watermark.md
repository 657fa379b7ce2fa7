# ME4: a relocated validator adopted another's watermark of d22e779

Found by a model that tested the fix of [MD2](bug-md2-shared-watermark-directory.md). Two validators lost their hosts and were started beside a third one's key. They vouched for its height from before the upgrade, and the log forked.

- **Cause.** The old record names no owner, and each validator that was new to the directory copied it.
- **Fix.** A validator copies it only if it has a data directory or a first-start marker, and no record in the directory is higher. Otherwise its watermark counts as lost.
- **Rejected.** Requiring data that version 2 wrote last. An old backup passes that test too.
- **Limit.** A validator that is relocated with a backup, into a directory whose owners have not voted since the upgrade, looks like one that always shared it. That equals a restored watermark directory ([P2](bug-p2-restore-younger-than-watermark.md)).
- **Test.** `TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease`.
- **Cost.** A validator that is upgraded with an empty disk, or after the others in a shared directory have resumed, needs witnesses for that start.
