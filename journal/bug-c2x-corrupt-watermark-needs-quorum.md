# C2x: a corrupt watermark needed a quorum of other witnesses

Found by a model that tested the fix of N3. One of four validators was down, and another restarted with its data and a corrupt local watermark. The log stopped.

**Cause.** A corrupt record counted as a missing one, which stands for a reinstalled host.

**Fix.** Witnesses only tell a validator whether it may have signed the end of its epoch. A second local file, `watermark.epoch`, now records that. It is written after each start, and before a vote for an epoch's end.
A validator with a corrupt watermark waits until it has reached that record and more than `t` peers have recovered, as d22e779 promised.

**Failed.** More than `t` peers without that record [permitted a fork](bug-y2-corrupt-watermark-fork.md). `N - quorum + f + 1` peers are a whole quorum if `f` = `t`.

**Tests.** `TestSilentValidatorOfFourDoesNotBlockACorruptWatermark` and `TestCorruptLocalWatermarkNeedsMoreThanTRecoveredPeers`.

**Cost.** One more sync for each start and each epoch. If both files are corrupt, or the watermark is corrupt at the upgrade, the larger count applies, and [cannot be lowered](bug-c1x-silent-validator-vetoes-reinstalled-hosts.md).

**Superseded.** More than `t` peers can also have missed an entry, so the larger count [now always applies](bug-mc1-corrupt-watermarks-fork.md). C2x is open again where that count is a whole quorum.
