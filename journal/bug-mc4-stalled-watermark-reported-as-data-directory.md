# MC4: a stalled watermark was reported as the data directory

Found by a model that tested the fix of [MB3](bug-mb3-stalled-watermark-counts-as-healthy.md). At an epoch change, a validator with a frozen `watermark_directory` closed its API, and failed after 20 s with `data_directory ... did not close`.

**Cause.** The node attributed every timeout of the closing replica to the data directory.

**Fix.** It counts pending watermark writes, and names `watermark_directory` while there is one.

**Unchanged.** The API is closed for those 20 s, as with a stalled data directory. The validator cannot vote in that time.

**Test.** `TestStallIsAttributedToAPendingWatermarkWrite`.
