# N5: a restart dropped committed blocks

Found by a model that tested storage.

**Symptom.** With more than 256 MiB of blocks since the last snapshot, a restart of all validators left each at the snapshot's height for good.

**Cause.** The scan of the log held the blocks in memory, and dropped the oldest beyond 256 MiB because peers would have them. Every peer did the same. The limit counted bytes, so the default snapshot interval was exposed too.

**Fix.** The scan keeps only each block's location, without a limit. The replica reads and executes the blocks 32 at a time.

**Rejected.** A snapshot after a number of block bytes would change what the ledger computes, and would not help a cluster that is already stopped.

**Test.** `TestRecoveryKeepsEveryBlockOfALongTail`, whose 66 blocks fit in the default interval.

**Cost.** A start reads the blocks after the snapshot twice. If both snapshots are lost, it holds about 150 bytes for each block of the hot window, and executes them all if none was evicted. No format changes.
