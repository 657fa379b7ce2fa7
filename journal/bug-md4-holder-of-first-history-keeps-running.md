# MD4: a holder of the first history kept running after a certified fork

Found by a model that tested the fix of MB1. After a fork such as [P2](bug-p2-restore-younger-than-watermark.md), a returning validator with the lost entries ran on without any error.

**Cause.** A replica compared checkpoints only for blocks in its tree. It took a conflicting certificate for a sign that it lagged, and would in the end have asked for the other history's snapshot.

**Fix.** A verified certificate of a later view that finalizes another block at or below the replica's last finalized height stops the process with `a quorum has certified a second history`.

**Rejected.** Halting at certificates of earlier views too. A liar could then stop the later history for good, even if the two differ only in empty blocks.

**Limit.** This reports a fork and prevents none. It misses one whose blocks at that height have earlier views, begin a term, or are no longer served. `audit --receipt` remains the check.
`TestReplicaHaltsAtAForkWhoseBlocksAreNoLongerServed` shows the last case, as an expected failure. Closing it takes a proof that each downloaded snapshot extends the local log.

**Test.** `TestReplicaHaltsOnlyAtACertificateThatConflictsWithAFinalizedBlock`. With real processes, the holder exited and the three restored validators continued.

**Cost.** A validator also exits if more than `t` restored ones replaced only blocks without entries. It then needs an empty data directory.
