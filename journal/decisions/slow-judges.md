# Slow judges: where seven seconds came from, and the spool

## The problem

With `uneven-judges` on 64 machines at 2,000/s, the p99 beyond the judges' time was 7.2 s, against a target of 1 s.
With judges of 5 to 60 s in 512 MiB, release 0.5 stopped admitting at 3,560 pending proposals, and left a third undecided.

## The structural part

`go test ./internal/lab/sim -run '^$' -bench UnevenJudges -benchtime 1x -v` runs 64 validators at 100/s for 20 s without CPU limits, and computes that latency as `declog bench` does. One seed:

| | p50, ms | p99, ms | Over 1 s | Widened or started wider | Judge calls |
|---|---|---|---|---|---|
| Without rate limits | 84 | 135 | 10 of 2,000 | 1.3% | 32.2 |
| With them | 84 | 508 | 12 of 2,000 | 1.4% | 32.2 |

- **Judges' errors use half of the percentile.** About 0.5% of the proposals are widened late and pay a second judge time, of 2 to 14 s. Any other cause that hits 0.5% therefore puts seconds into the p99.
- Rate limits cost up to 1.7 s, and only in the first 5 s, because the concurrency then recovers from the few calls that were running.
- The timers of widening, the comparison of parked tasks and the judges' queues caused nothing else.

## Admission by the heap

Four processes at 1,000/s have the peak's calls per validator. They refused 23,829 submissions in 30 s, and tickets waited up to 5 s. The machine was busy, so that run does not isolate the heap.
But each pending bundle took about 100 KB, and admission stopped at half of the budget. A wait of 5 s and a retry after 1 s would explain the 7.2 s.

| Change | Reason |
|---|---|
| A judge call returns its unpacked copy once its request is built | [The earlier attempt](unpack-once.md#what-failed) lost, because a lent copy could not return to the pool. Now it does, while it is still in the processor's cache |
| Bytes decide that, and no longer the free heap | The live heap is known only after a collection, and the mean call time only after the first answer |
| The oldest packed bundles beyond 1/32 of the budget go to a spool | Quick judges never write. A file dies with its last bundle, usually before the kernel writes it back |
| A task keeps the manifest only from its check to its statement | Each reader that was no checker had kept it, about 15 KB, until the decision |
| Admission stops at five eighths of the budget | With 512 MiB, the archive, the index and open requests alone took about 130 MiB |
| A twelfth of the budget, and at least 48 MiB, stays outside the runtime's limit | A fixed 96 MiB left 512 MiB so little garbage that the collector took 60% of one profile, and let 2 GiB exceed 2 GB |
| A task whose judge runs is compared again after 32 s instead of 4 s | Its result, a widening and the judge timeout all wake it |
| Up to 100 ms between batches of rationales | On 64 machines their messages were 17 per decision, against 44 with instant judges. Rounds of 40 ms alone would give about 23 |

| Option | Why not |
|---|---|
| Keep only the shard, and rebuild a bundle on demand | Every rejection needs the bundle, so 5% of the proposals would cost each reader 22 requests |
| One spool file with a list of free blocks | A late reader could get another bundle's bytes, and reused pages are written back |
| Always lend the bundle | A judge that cites other locations than the screening would always cost a second unpacking |

## The queue of evidence jobs

The next run on 64 machines had 61 refusals, and a p99 of 2.7 s. The median was 366 ms. The share over 1 s rose from 1.1% in the first 2 s to between 5% and 8% after 25 s.

Three validators had loops that were 85% to 94% busy, among them the leader, and 15% to 24% idle CPU time. They lacked the bundle at 62% to 89% of their verdicts. Two lacked the shards of all pending proposals, and each of the three sent 27,000 to 68,000 pull messages, against 5,000.
Their late votes widened roughly 15% of the proposals, as estimated from the other validators' pulls.

At most 24 evidence jobs could run, and a job counted until the loop had taken its result. A loop that is away for 30 ms thus allows 800 jobs/s, whatever the workers do. Each pulled shard takes a job too, so a backlog grew by itself.
The limit is now four for each validator, with 24 for one sender, and a full queue postpones pulls. This cause follows from the code and those counters. No local run reproduces it.

With the spool, and probably before that change, a further run had rounds of 19 ms, a median of 221 ms and a p99 of 2.2 s. Validators with busy loops again lacked their bundles.

## Judges of a minute in 512 MiB

Eight validators on six shared cores took 200/s for 60 s, with judges of 5 to 60 s and a timeout of 70 s. The resident size stayed below 475 MiB in all runs.

| Code | Undecided |
|---|---|
| The spool, with the earlier admission | 53%, with four leader changes; 0.2% in a run with a profile and the default judge errors |
| The admission by credits | 31%, with seven leader changes |
| More room for garbage | 11%; 0.05% |

The result depended on the machine's load, because the collector was near its limit; [a later change](heap-of-a-backlog.md) gave it room. The API is now the largest user of memory: with four validators, each had 120 MB of stacks and about 155 MB of heap for connections and waiting requests.

## Wrong guesses

- Unpacked bytes were counted by their buffers. Incompressible items need none, so their bundles never reached the spool (V6-190). Their content size counts now.
- The first reading of a run at 4,000/s was that slow hosts are bound by their loop, so that the order of evidence jobs cannot matter. The loop was the cause, but through this limit.
- The spool first left an eighth of the configured hot window free. The machines' disks were smaller than that, so it wrote nothing in the run above.
- A task with a provisional abstention looked idle, and was parked. Its failure notice depends on the ledger, so three simulated outages escalated late. It stays in the reconciliation.

## Not done

Starting half of the proposals at the stage of 40 would halve the first cause within the target of 37 calls. It costs 12% more calls and CPU time on every proposal, to move a percentile.
