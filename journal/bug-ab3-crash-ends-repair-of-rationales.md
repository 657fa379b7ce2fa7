# AB3: a crash ended the repair of a lost object store

Found by a model that tested the archive. After the restart, 9 of 37 pages of shards stayed missing.

**Cause.** The loss was saved only with the next snapshot, and the partly repaired store passed the probe.

**Fix.** The data directory counts the losses at once. A start whose progress has a lower count repeats the repair.

**Test.** `TestRepairOfRationalesResumesAfterARestartWithoutASnapshot`.

**Cost.** One small file.
