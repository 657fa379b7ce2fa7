# V5-194: the backlog of a waiting domain stopped all other domains

Found by a model that tested the fix of V5-113, which caused it.

## How it showed

A lineage failed while 40 proposals of 400 KB were pending, with a hot window of 24 MiB. The other domains got a waiver, and committed until the window was full. Nothing was evicted, although all was sealed.

## Cause

Copies of pending shards may take half of what they free. The settler retried only the oldest partition, so that budget never grew with the later partitions that the same copies would free.

## Fix

If the copies exceed the budget, the settler tries each later settlement that is due, which covers the earlier ones. It then starts again with the oldest, whose backlog may have been decided. The budget is unchanged.

## Tests

`TestUndecidedBacklogDoesNotStopEviction`. Its first version failed with the fix too, because its judges answered before the window was 3/4 full. `TestBacklogKeepsTheDiskWithinTheHotWindow` is the twin.

## A backlog that does not fit twice

The copies had to fit below 15/16 of the window, and eviction starts at 3/4. So pending shards of over about 3/16 of the window still stopped eviction. The simulator confirmed that with 3/8.

**Fix.** Once eviction is due, the oldest partition alone may be copied even if it is all pending, provided that a quarter of the window is not pending and the files stay within 17/16. It is then evicted, and the next one follows. The backlog so moves behind the decided history, as in the cleaner of a log-structured file system, and needs room for one partition only.
Copying regardless was V5-113, which filled the disks. Its tests pass unchanged.

**Test.** `TestLargeUndecidedBacklogDoesNotStopEviction`, which also checks the disk.

**Cost.** Such a backlog is written again once per pass, at most three times the decided data, and admission pauses while a step awaits its seal.

## Larger backlogs and bursts

Pending shards of over 5/8 of the window still filled it, and so did a burst of over 5/16 between two snapshots, whose one partition had no room for its copy.

**Fix.** [Admission](v5-113-backlog-fills-disk.md#the-fix-of-the-remainder) limits the backlog, and leaves room for other domains. Peers with larger windows can still exceed that, so the rotation now runs while an eighth of the window is decided.
A partition that exceeds its size by a quarter ends with a repeated snapshot.

**Tests.** `TestBacklogOfOverFiveEighthsOfTheWindowIsCopiedByPartition`, `TestBurstBetweenTwoSnapshotsIsDividedIntoPartitions` and `TestBacklogOfOneDomainLeavesRoomForAnother`.

**Cost.** Beside larger windows, a backlog can be written up to six times per decided byte.
