# ME4, MG4: a relocated validator adopted another's watermark of d22e779

Found by a model that tested the fix of [MD2](bug-md2-shared-watermark-directory.md). Two validators lost their hosts and were started beside a third one's key. They vouched for its height from before the upgrade, and the log forked.

- **Cause.** The old record names no owner, and each validator that was new to the directory copied it. It was also written up to 250 ms after a commit, so even its owner's copy can be stale.
- **Fix.** The copy is only a lower bound if the validator has no data directory, or if another owner in the directory has voted since the upgrade.
  It then counts as lost, except that its owner becomes a witness once `N - quorum + f + 1` peers are. Without data, and beside a higher record, nothing is copied.
- **Safety.** Those peers include an honest signer of each certificate, which is rule 2 of [the invariant](../docs/internals/protocol.md#start-up-recovery). The height must still be reached, so the change only adds waits.
- **Failed.** Discarding the record also discarded its height, and made a late upgrade wait for all validators ([MF3, MF5](bug-mf1-to-mf5-watermark-regressions.md)).
- **No fix exists for the rest.** Restore two of four validators from backups of version 2, beside a third that was down during the upgrade, while the fourth is absent.
  They have the files and receive the messages of three that always shared the directory and are upgraded now, which must continue. The same holds for a backup that reaches its own stale record.
- **Tests.** `TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease`, with an expected failure for the rest, `TestMigratedLowerBoundCountsAsLostUntilItIsReplaced` and `TestNoSignerRecoversWithoutItsCheckpoint`.
- **Cost.** Availability. If more than `t` data directories are empty at the first start of this version, the log can wait until operators declare a first start, even if the data returns.
  That reopens the waits of MF3, but not its fork; `TestUpgradeOnEmptyDisksCatchesUpFromOneSurvivor` is an expected failure.
  With 4 validators and `f` = 1, one with a lower bound needs all three others. Such a record has 13 bytes.
