# MB1: one corrupt watermark blocked a restarted quorum

Found by a model that tested the fix of [C2x](bug-c2x-corrupt-watermark-needs-quorum.md). One of four validators was down, and the others restarted, one with a corrupt watermark. Nothing committed.

**Cause.** The intact validators waited for a third witness, and the third waited for their recovery.

**Fix.** A validator that has reached its `watermark.epoch` knows whether it has signed the end of the epoch. Validators that are witnesses themselves now count it as one.

**Rejected.** Counting it for every validator. It may have forgotten entries, so with one validator that missed them it would let a reinstalled host begin a second history.

**Tests.** `TestCorruptWatermarkDoesNotBlockARestartedQuorum`, `TestCorruptWatermarkIsNoWitnessForAReinstalledValidator`.

**Cost.** One field in a peer message.

**Open** if `N - quorum + f + 1` is a whole quorum, as with 4 validators and `f` = 1, where recovery [could fork the log](bug-mc1-corrupt-watermarks-fork.md).
