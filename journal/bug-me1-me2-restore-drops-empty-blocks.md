# ME1, ME2: a restore dropped certified empty blocks

Found by a model that tested the watermarks. d22e779 has both, except for the exit.

- **ME1.** A quorum continued from snapshots of an idle log. When the intact fourth validator returned, its certificates had later views, so the quorum exited or stalled for good.
- **ME2.** A cluster continued from such snapshots, committed an entry, and was restored from later snapshots of the first chain. Their empty blocks reached the entry's watermark, and its index was reused.

**Cause.** Only votes on entries raised the watermark. A restore with all entries therefore signed heights and views a second time, against C4, and neither ordered the two chains.

**Fix.** Every vote waits for the local watermark. The record also holds the epoch, the term and the view of the highest QC, because the first two rounds of a term repeat a checkpoint.
Recovery must reach them all, so no finalized block is dropped. The quorum of ME1 waits for the fourth validator, and the first restore of ME2 is refused.

**Rejected.** Recording the log size and continuing in a later term. That keeps idle snapshots usable, but still replaces finalized blocks, so an intact validator could not rejoin. It also needs a term without a timeout certificate.

**Tests.** `TestRestoredQuorumWaitsForVotesWithoutEntries` and `TestOnlyTheLastBackupOfAnIdleLogContinuesIt`. `TestIntactWatermarkCoversEverySignedCheckpoint` now checks empty blocks too.

**Cost.** Snapshots of a running, idle cluster no longer continue the log without [an operator's step](../docs/operations/backup.md#restore). d22e779 accepted them, but promised that only for copies of a stopped cluster.
Rounds without entries take a second `fdatasync`, and the local record grows from 12 to 44 bytes.
