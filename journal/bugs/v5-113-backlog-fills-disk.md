# V5-113: a backlog doubled the data on disk

Found by a model that tested overload, with a hot window of 128 MiB.

## How it showed

Undecided shards filled over half of the window. The disks, of the documented size, filled up, and no validator started again.

## Cause

To settle a partition, the validator copied its pending shards forward, whatever their size. The originals go only after a seal and two snapshots.

The report named only that. With the copies limited, the new test still doubled the data within a second of a restart: the evidence service read each pending shard from the disk, and appended it again in case the old copy was about to be evicted.

## Fix

- Copies may take half of what they free, and must leave the files below 15/16 of the window. Otherwise the partition waits, and its pending shards dwindle with the decisions.
- After a restart, the partitions are settled one by one, not all at once.
- A shard of an attempt from before the start is not appended again while its partition is unsettled, because that settlement will copy it if necessary.

## A failed attempt

The first budget was 0 above 15/16. The simulator then evicted nothing until nearly the whole backlog was decided, and reached twice its window. Now the partition that is evicted next may always copy a 16th of the window.

## Tests

`TestBacklogKeepsTheDiskWithinTheHotWindow`, with and without a restart. `TestUndecidedProposalDoesNotFillTheWindow` is the twin.
`scale/burst-with-slow-judges-fills-disk` and `scale/restart-with-backlog-fills-disk` now peak at 115 MiB of the permitted 144.

## What that left

Admission reserves no room for the votes and entries of a backlog. In a simulated window of 2 MiB, the blocks with the votes of 47 pending proposals took the directory to 1.4 times the window. The test therefore uses 16 MiB, and `TestVotesOfABacklogKeepTheDiskWithinTheHotWindow` failed.
A disk that something else had filled did not open until space was freed.

## A failed attempt at the remainder

The [rotation of a backlog](v5-194-waiting-backlog-stops-eviction.md) was tried with an eighth of decided history instead of a quarter. The peak of that test went from 2.94 to 2.99 MB.
The growth is not in the votes' own bytes. The 55 decisions trickle in over 20 s, in which 560 blocks add 1.1 MB, and the window has 0.5 MB left. So a reserve per proposal would have to cover an unknown time.
Limiting pending shards to half of the window at admission gave 2.45 MB, against a limit of 2.36. Each step of the rotation then awaits a seal, while the blocks add as much as it frees.

## The fix of the remainder

**Admission.** Undecided shards get 3/8 of the window, and one domain 30% (`load/diskbacklog.go`). Such a backlog can be copied in one step. `TestVotesOfABacklogKeepTheDiskWithinTheHotWindow` passes.
Its loop now stops adding requests while eight are refused, because thousands of retries took minutes. In `TestBacklogKeepsTheDiskWithinTheHotWindow`, the peers now have larger windows, so that the backlog still takes 3/4 of the measured one.

**A full disk.** The first fix deleted archived segments of a closed store, and [lost entries](v5-380-full-disk-deletes-last-copy.md). See [V5-381](v5-381-full-disk-stops-eviction.md).

**Cost.** A backlog beyond 30% of the window is refused.
