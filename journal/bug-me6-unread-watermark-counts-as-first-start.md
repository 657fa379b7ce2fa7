# ME6: an unread watermark beside a backup of version 1 counted as a first start

Found by a model that read the code of the watermarks. It was not shown on real processes.

- **Cause.** Such data counts as a first start if the record is missing, and that included a read that had not ended or had failed. The validator meanwhile vouched for a history below its record.
- **Fix.** Only a read that finds no record counts.
- **Test.** `TestUnreadWatermarkBesideAnEarlierBackupIsNoFirstStart`.
- **Cost.** None.
