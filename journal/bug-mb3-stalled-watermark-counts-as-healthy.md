# MB3: a validator whose watermark write hung counted as healthy

Found by a model that tested the fix of OA3. With a frozen `watermark_directory` on one of four validators, the quorum margin stayed 1. Stopping another validator stopped the log.

**Cause.** Readiness saw only writes that had returned, and the votes that waited had no limit.

**Fix.** As for the data disk, a validator is not ready once a vote has waited for 5 s. It then sends no ballots, so the quorum margin falls. With more than 1,024 such votes the replica stops, and starts again when the disk answers.

**Test.** `TestStalledWatermarkIsReportedAndItsQueueIsBounded`.

**Cost.** None. An idle log writes no watermark, so the stall shows only after the next entry.
