# MC4: a stalled watermark closed the API at an epoch change

Found by a model that tested the fix of [MB3](bug-mb3-stalled-watermark-counts-as-healthy.md). At an epoch change, a validator with a frozen `watermark_directory` closed its API, and failed after 20 s with `data_directory ... did not close`.

**Cause.** The closing replica waited for its write, and the node attributed every such timeout to the data directory.

**Fix.** All operations on that directory run in one queue of the process. A closing replica abandons one that has taken 5 s; its vote was never sent. The next epoch serves the API, whose status names `watermark_directory`.
Its replica starts once the queue moves, so the abandoned write cannot replace a later one.

**Failed.** The first fix only corrected the message. Its test, `TestStallIsAttributedToAPendingWatermarkWrite`, is replaced.

**Tests.** `TestStalledWatermarkDiskBlocksNeitherTheNextEpochNorTheShutdown` and `TestOnlyAStalledOperationIsAbandonedAndItPrecedesLaterOnes`. A real process on a frozen file system rejoined after the thaw.

**Cost.** One goroutine for each write. The API is closed until the stall is 5 s old.
