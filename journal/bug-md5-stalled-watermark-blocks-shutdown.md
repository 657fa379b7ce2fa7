# MD5: a validator with a frozen watermark disk ignored SIGTERM

Found by a model that tested the fix of MB3.

- **Cause.** The shutdown waited 20 s for the write. At the start of an epoch, the copy of the proofs was written with no limit at all.
- **Fix.** That of [MC4](bug-mc4-stalled-watermark-reported-as-data-directory.md): a stalled operation is abandoned. A real process closed its store and exited with 0.
- **Limit.** Under `fsfreeze`, Linux keeps the one blocked thread, and so the process ID, until the thaw. SIGKILL does not end it either.
- **Test.** `TestStalledWatermarkDiskBlocksNeitherTheNextEpochNorTheShutdown`.
- **Cost.** None.
