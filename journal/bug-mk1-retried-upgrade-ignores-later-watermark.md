# MK1: a retried upgrade ignored the watermarks that d22e779 had written since the first attempt

Found by a model that tested the migration of watermarks. The new release's first start failed on an unwritable data directory, and d22e779 ran again and committed.
A later upgrade with an old backup then committed another proposal at the same index. d22e779 refuses that backup.

- **Cause.** The migration copied `LOG/watermark` once, before it opened the data directory, and nothing read that file again.
- **Fix.** Each start that may sign raises the validator's existing record to the height in `LOG/watermark`. A raised record without votes is only a lower bound unless its data is of an earlier release or it has a first-start marker.
- **Safety.** No height falls, no vote is dropped, a lower bound remains one, and no lost or corrupt record is replaced. A first start that was declared after the migration stays in force only until the first vote.
  A corrupt `LOG/watermark` raises nothing, and the object store's record of d22e779 is not read once this release has written its own.
- **Open.** The fork remains with the data of the abandoned upgrade ([FE2](bug-fe2-abandoned-upgrade-passes-watermark.md)). The fix caused [FE3](bug-fe3-restart-revokes-declared-first-start.md) and [FE4](bug-fe4-early-upgrade-in-shared-directory-stalls.md).
- **Tests.** `TestRetriedUpgradeCoversLaterRecordsOfTheEarlierRelease` and `TestOwnerlessRecordRaisesOnlyAFirstStartThatPrecedesIt`.
- **Cost.** Up to two more reads at the start of a replica, which an I/O error on `LOG/watermark` now prevents.
