# N74: an outage of one object store overflowed its hot window

Found by models that tested storage and the archive. The data directory grew until the disk was full, and the validator then stayed down.

**Cause.** History that only the others had archived was deleted only after the idempotency window, although its keys stay in any case.

**Fix.** That rule compares heights, as the normal one does. That alone did not keep a window of 64 MiB within a disk of 96 MiB, because each partition also left up to 4 MiB preallocated. The step is now at most 1/512 of the window.

**Tests.** `TestOwnOutageKeepsTheWindowWithinTheIdempotencyWindow` and `TestPreallocationStaysWithinTheMarginOfASmallWindow`.

**Cost.** After such an outage the validator rebuilds those objects from peers. A disk that is full for another reason still needs free space before the store opens.
