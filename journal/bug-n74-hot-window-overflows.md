# N74: an outage of one object store overflowed its hot window

Found by models that tested storage and the archive. The data directory grew until the disk was full, and the validator then stayed down.

**Cause.** History that only the others had archived was deleted only after the idempotency window, although its keys stay in any case.

**Fix.** That rule compares heights, as the normal one does. That alone did not keep a window of 64 MiB within a disk of 96 MiB, because each partition also left up to 4 MiB preallocated. The step is now at most 1/512 of the window.

**Tests.** `TestOwnOutageKeepsTheWindowWithinTheIdempotencyWindow` and `TestPreallocationStaysWithinTheMarginOfASmallWindow`.

**Cost.** After such an outage the validator rebuilds those objects from peers. A disk that is full for another reason still needs free space before the store opens.

**Recurrence.** On a busy machine the same outage reached 218 MiB, with a limit of 216. One snapshot trims a partition and the next one deletes its files, so the log grows for up to two snapshot intervals above the threshold, which was the whole window. The healthy validators exceeded their threshold of 3/4 by as much. The threshold is now 7/8, and the run peaked at 203 MiB. The test is `TestOwnOutageLeavesRoomForTwoSnapshotIntervals`. A validator whose uploads lag thus rebuilds objects from peers sooner.

**Large snapshot intervals.** Intervals are not bounded in bytes, so deletion no longer waits for them. Above 15/16 of the window, counting trimmed files, the store saves its latest snapshot again, twice, which trims and deletes. Archived data that no snapshot covers requests a seal, and so a snapshot, at 7/8, and closes admission at the whole window. The tests are `TestLogSizeIsBoundedWithLargeSnapshotIntervals` and `TestArchivedDataThatNoSnapshotCoversFillsTheWindow`.
Until the next snapshot, both manifests then name the same parts, so a start with a damaged part needs a peer's snapshot. A full window closes only its own ingress, so a validator with a far smaller window than the others can still exceed it with data that is not sealed.
`TestSmallHotWindowIsKeptWhileLargerOnesAdmitProposals` is expected to fail.
