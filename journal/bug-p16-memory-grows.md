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
The profiles show no leak, so nothing was changed. They do not prove that caches and connections explain the other half, and the HTTP/2 state had not stopped growing.

## The budget: partly open

`computeMemoryLimit` exceeded the budget once the live heap passed about 60% of it, so that the collector does not run continuously. That can explain 2,143 of 2,048 MiB; the run was not repeated.
That margin now depends only on the scanned heap, which excludes evidence. A heap of pointers can still exceed the budget: a lower limit takes CPU time from the decisions that free memory under overload, and was not tried. `TestMemoryLimitStaysWithinTheBudgetForAScannedHeapThatFits` is expected to fail.
