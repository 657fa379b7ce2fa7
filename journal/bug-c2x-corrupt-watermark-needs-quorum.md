# C2x: a corrupt watermark needed a quorum of other witnesses

Found by a model that tested the fix of N3. One of four validators was down, and another restarted with its data and a corrupt local watermark. The log stopped.

**Cause.** A corrupt record counted as a missing one, which stands for a reinstalled host.

**Fix.** A validator with a corrupt record and a stored safety state again needs only more than `t` recovered peers. It is no witness before that.

**Test.** `TestCorruptLocalWatermarkNeedsMoreThanTRecoveredPeers`.

**Revised.** That count [permitted a fork](bug-y2-corrupt-watermark-fork.md) and is now `N - quorum + f + 1`. The stall remains if `f` = `t` and the quorums overlap in only `t + 1` validators.
