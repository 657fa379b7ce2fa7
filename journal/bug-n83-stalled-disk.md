# N83: a stalled disk buffered writes without limit

Found by a model that tested storage. With a frozen file system, a follower exceeded its memory budget and reported ready.

**Cause.** It went on appending shards, blocks and entries behind the outstanding sync.

**Fix.** A validator is not ready while a sync has taken more than 5 s. If more than 32 MiB plus `max_bundle_bytes` then wait, the replica stops as after a failed write, and reopens its store when the disk answers. Nothing in the buffer was acknowledged.

**Test.** `TestStalledDiskIsReportedAndItsBufferIsBounded`.

**Cost.** A long stall under load is followed by a restart and a catch-up.
