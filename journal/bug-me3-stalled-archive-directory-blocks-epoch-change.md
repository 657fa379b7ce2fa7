# ME3: a stalled archive directory ended the validators at an epoch change

Found by a model that tested the watermarks. With `[archive] directory` on a frozen file system, a parameter change stopped commits, and all validators exited 20 s later.

- **Cause.** A closing session waits for its pools, and only S3 requests ended with its context.
- **Fix.** A closing session abandons an operation on the directory that has run for 1 s. Later operations wait for abandoned writes, so none of those replaces a later object.
- **Tests.** `TestStalledArchiveDirectoryBlocksNeitherTheNextEpochNorTheShutdown` and `TestAbandonedArchiveWritePrecedesThoseOfTheNextSession`.
- **Cost.** An epoch change takes up to 1 s longer during a stall. A write that never returns blocks that object store until the validator restarts.
