# L13: Data that was written after the plan was deleted without a verified backup

Known since release 0.4, and listed as a limit there.

**Symptom.** The deletion of a store committed with a backup from the time of the plan, and could be applied a day later.

**Cause.** The change was `data.delete` with `created_before`, but the write destroys newer data too. Nothing decided on that difference.

**Fix.** That difference is now a gap like any other, so operators decide on it and are told to stop the writers. The mapped part is still judged, so a hold or a missing backup still refuses the plan.
A deletion commits by itself only if AWS keeps newer data: it refuses to delete a bucket or repository that is not empty, a final snapshot has the last data, and an EBS snapshot never changes. `apply` also blocks the deletion of a file system whose size has changed.

**Tests.** `TestDeletionCommitsOnlyIfItDestroysNoUnseenData` and `TestDeletionIsBlockedIfItsStoreHasGainedData`.

**Cost.** The deletion of a log group, queue, table, volume or forced bucket needs operators. The example plan now deletes a repository.

**Not chosen.** Comparing sizes alone misses overwrites, and most types have no size. Deciding each deletion at its write shortens the interval to seconds, but a writer can use those too.
