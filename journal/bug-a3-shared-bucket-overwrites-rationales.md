# A3: validators in a shared bucket overwrote each other's rationales

Found by a model that tested the archive. After eviction, texts that had been served were gone.

**Cause.** The key named no validator, so several found it absent and the last upload won. The watermark had the same mistake: a stale validator lowered it.

**Fix.** Both keys end with a hash of the validator's name. The earlier keys are still read, and so are a predecessor's rationales.

**Test.** `TestConcurrentUploadsToASharedBucketKeepAllRationales` and `TestStaleValidatorKeepsTheHigherWatermarkOfASharedBucket`.

**Cost.** New keys, and one more read per owner for a text that is not found.
