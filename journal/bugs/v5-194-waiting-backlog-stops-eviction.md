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

## What remains

By reading, not by a test: the copies must still fit below 15/16 of the window, and eviction starts at 3/4. So pending shards of more than about 3/16 of the window can still stop eviction until they are decided, and with it the other domains.
Copying them regardless was V5-113, which was worse: the disks filled up, and no validator started again. This stall loses nothing, and ends with the decisions.
