# P2: a cluster restored from very recent copies began a second history

Known from the manual's limits; a model reproduced it in the simulator.

**Symptom.** All disks were restored from copies that lacked only the last receipt. The cluster went on and reused that index.

**Cause.** The local watermark was written in the background, at most every 250 ms.

**Fix.** A validator records a checkpoint with new entries before it votes for the block that carries it. Every receipt thus implies the watermarks of a quorum, and each quorum that could restart includes one of them.
Deleted watermarks no longer admit a restore either; see [N3](bug-n3-reinstalled-founders-fork.md).

The write follows the block's sync, because a crash between two parallel writes would leave the watermarks above all disks.
One validator's watermark can be a block ahead of all other disks. If its own disk is lost, it waits 14 s for the others to advance before it gives up.

**Rejected.** Waiting for the watermark only in the validator that answers. A quorum without that validator could still continue.

**Open.** If every disk and every watermark directory is rolled back, all validators are in a state from which the log once continued correctly. No algorithm can tell the two runs apart, so only a saved receipt can.
The other sources of a difference were checked. An external object store keeps a watermark that is at most 5 s old, and is used. A clock cannot tell a restore from a long stop, after which the log must continue.
File identities change in a permitted move, and survive the rollback of a whole machine. A client's newer checkpoint arrives only after another client may have been answered.
`TestRestoreOfDisksAndWatermarksIsRefused` shows it, as an expected failure.

**Tests.** `TestWatermarksCoverEveryReceipt` and `TestWatermarksAdmitOneLostDiskAfterAnyPowerLoss`.

**Cost.** One more `fdatasync` in each round that certifies entries. A validator that cannot write `watermark_directory` stops voting.
With `declog bench --validators 4 --rate 200` on a busy machine, two runs had a median of 96 and 100 ms, against 97 and 98 ms before. Slow disks were not measured.
