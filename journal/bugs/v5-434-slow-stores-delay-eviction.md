# V5-434: with slow object stores, the files exceed 9/8 of a small hot window

Found while the case of [V5-433](v5-433-eviction-checks-skipped-history.md) was repeated. Open.

## How it showed

Four validators had windows of 20 MiB and segments of 64 KiB, and each request to an object store took 0.2 s. One rebuilt its store, while clients submitted 1.5 MB a second.
The files of the other three peaked at up to 1.61, 1.12 and 1.57 of the window in three runs, of which the first preceded the fix of V5-433. Of 65 proposals, 54, 40 and 50 committed within 10 s.
A build from before [V5-430](v5-430-eviction-trusts-unread-objects.md), which ran beside the third, peaked at 1.02 and committed all 65. The machine was overloaded in all runs.

## Cause

The check of V5-430 starts when a partition is due, reads four trailers at a time, and releases nothing until it has read them all. The validator follows the log meanwhile, so the next check covers more partitions.
On four processes, consecutive checks of 27, 52 and 84 segments took 1.5, 9.7 and 7.8 s. With a fast store, one of about 30 segments took 0.1 s.

## Test

`TestSlowObjectStoresKeepTheUsageWithinTheHotWindow` is expected to fail. In virtual time, with requests of 1 s and a window that holds 6.4 s of writes, the usage peaks at 1.30 of the window.
It peaks at 0.95 with instant requests or without the check, and at 1.01 if the check reads all its trailers at once.

## Attempts

None is in the product. Each build ran the case once on four processes, on an overloaded machine. The unchanged check stayed just within 9/8 in its run, so those runs show no fix.

| Check | Peak in the test | Peak on four processes | Proposals committed, of 65 |
|---|---|---|---|
| Unchanged | 1.30 | 1.12 | 58 |
| 8 reads at a time | 1.30 | 1.16 | 61 |
| 16 reads at a time | 1.19 | 1.09 | 57 |
| Starts at 5/8 of the window instead of 6/8 | 1.30 | 1.09 | 61 |
| None | 0.95 | 1.02 | 61 |

More reads are no small change: `runloop.PoolArchive` has 16 workers, which uploads and the peers' reads need too. With the earlier start, an idle validator would repeat its reads every 5 s without end, because its usage stays between the two thresholds.
The check stays, because it prevents a loss of data. A pool of its own, or a limit that advances after each confirmed partition, was not tried.

The number of reads may not be the only cause. In the runs with 4 and 8 reads, the highest logged usage, 1.13 and 1.14, was reached before a check of 8 segments began, which then took 0.2 and 0.4 s. That is not explained.
