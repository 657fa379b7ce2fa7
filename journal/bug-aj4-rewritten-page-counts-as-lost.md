# AJ4: one failed read during a redaction made an intact object store count as lost

Found by a model that tested the fix of AH1, which caused it.

**Cause.** The record of the latest page outlived an upload that replaced the recorded bytes.

**Fix.** The record is deleted before such an upload.

**Test.** `TestReplacementOfTheLatestPageAfterAFailedReadIsNoLoss`.

**Cost.** After a failure in such an upload, no page is probed until the next one.
