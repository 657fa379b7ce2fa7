# Memory grew by 6 MiB a minute, and once exceeded the budget

Found in the [run of one hour](../docs/reference/performance.md#one-hour) and in a [fault run](promise-runs.md).

## The growth

Four validators decided and claimed 300 proposals/s from 100 clients for 15 minutes, with an idempotency window of 20 s, a retention of 100 s and the default execution window of an hour.
These are medians of six heap profiles at `memprofilerate=32768`, in MiB.

| Allocation | Minute 3 | Minute 8 | Minute 14 | Bound |
|---|---|---|---|---|
| All | 40.5 | 51.3 | 55.5 | |
| Authorization pages and other buckets of the ledger | 2.7 | 4.5 | 6.0 | `execution_window_ms` |
| `storage.recentRecords` | 2.6 | 5.5 | 6.2 | 196,608 records |
| `evidence.itemCache` and other copies of bytes | 0.3 | 1.0 | 1.4 | The cache's size |
| HTTP/2 header tables and write queues | 2.3 | 3.0 | 4.0 | Freed when the connections closed |

The pages hold 5 bytes per commit and 10 per claim without a result. With `GOGC=400` that is 3 MiB of resident memory a minute at 700/s, for one hour: half of the observed growth.

A second run took 40 minutes, at 100 claimed proposals/s from 200 clients, with execution and cooldown windows of 60 s. These are means of ten profiles, in MiB.

| Allocation | Minutes 3 to 7 | 18 to 22 | 33 to 38 |
|---|---|---|---|
| All | 68.2 | 88.4 | 87.7 |
| `evidence.itemCache`, full at 16 MiB | 11.2 | 17.8 | 16.3 |
| `storage.recentRecords` | 1.3 | 3.9 | 6.4 |
| HTTP/2 header tables | 1.9 | 2.2 | 2.9 |

So the growth is the ledger's window and caches that fill slowly, times five, and no leak. Resident memory averaged 488, 491, 510 and 515 MiB in the four periods of 5 minutes from minute 15.
The header tables of open connections still grew by 0.05 MiB a minute.

## The budget

`computeMemoryLimit` exceeded the budget once the live heap passed about 60% of it, so that the collector does not run continuously. That can explain 2,143 of 2,048 MiB; the run was not repeated.
That margin is now an eighth of the scanned heap, which excludes evidence. The budget thus holds up to a live heap of about 80% at the default, while admission stops at 50%.
The cost is more CPU time for the collector above 60%, which was not measured. The test is `TestMemoryLimitStaysWithinTheBudgetForAScannedHeapThatFits`.
