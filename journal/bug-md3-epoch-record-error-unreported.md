# MD3: `status` omitted a failing `watermark.epoch`

Found by a model that reviewed the watermarks. A validator that could not write this file looked healthy until it had to vote for the end of an epoch.

- **Cause.** `GetWriteError` visited only the two copies of the watermark.
- **Fix.** It also returns the error that blocks the epoch record, and names the file.
- **Test.** `TestFailedWriteOfTheEpochRecordIsReported`.
- **Cost.** None.
