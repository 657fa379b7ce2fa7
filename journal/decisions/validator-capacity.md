# The capacity of a validator

**The goals were 11,000 decisions/s on 64 machines of 4 cores, and 1,500/s on one machine of 32 cores. This work misses both.**
It removes two queues that filled before the CPUs did, and about a tenth of the CPU time.

## The problem

Separate machines reached a p99 of 1 s at 4,000/s while a validator used 1.7 of its 4 cores. We suspected the single loop, and added its utilization and queueing delay to the step trace.
**That guess was wrong.** The loop was busy for 24% of the time at 2,000/s and 39% at 4,000/s, and the oldest ordering message waited 0.2 and 0.5 ms on average. Profiles and Go execution traces of those runs showed this instead:

- Both evidence workers were busy for up to 50 ms at a time. A verdict takes three jobs after the unpacking, and each queued behind new bundles. At 4,000/s, 10% of the verdicts were not judged in time, and a panel tolerates 12%.
- The resident memory grew from 0.3 to 1.6 GB during the runs. Functions that first touch memory had about 10% of the profile, which we attribute to page faults.
- The hosts took 0.4 cores from the average machine and up to 2 from the worst. The kernel and other processes took about 0.6 more.

## Roofline

| Work | Share of the profile, over 200, 2,000 and 4,000/s |
|---|---|
| Readers: unpacking 9%, judge and check 9%, signatures 4%, the attempt's checks 2.5%, encryption 2%, the checkers' coding 2% | 29% |
| Ledger: execution 6%, decoding and staging 4%, finalization and tasks 4% | 14% |
| Transport | 11% |
| Ingress | 11% |
| Archive and search index | 7% |
| Scheduler and wake-ups | 5% |
| Signatures of rounds | 5% |
| Log and snapshots | 4% |

A further 1,000/s cost a machine 0.33 cores, with the kernel. So those machines are full at about 8,000/s (computed), and 11,000/s needs about 40% less work per decision.
The loop would be full at roughly 12,000/s, so we did not move the ledger off it. The floor is 8.4 CPU-ms per decision, against 27 at 4,000/s.

## Kept

| Change | Gain by itself | Cost |
|---|---|---|
| The jobs of verdicts start before unpacking, and complete on the ordering lane | On one saturated machine, verdicts that awaited the judge fell from 16 to 19% to 4 to 6% in three runs each, and their wait from 142 to 268 ms to 40 to 71. Those runs also had the last two rows | None seen. Groups of one cluster had equal CPU times |
| Evidence gets all cores but one, instead of half | Not measured alone. With the previous row and shorter rounds, that share on separate machines fell from 10 to 6% at 4,000/s | |
| Validators with one core recommend three quarters of the committee as ingresses, instead of a quarter | See below | A quarter more median latency below saturation, in one pair of runs |
| Garbage collection at 2.5 times the live heap, instead of 5 | In one run of 10 s at 2,000/s, 16 of 64 machines used 1.35 cores against 1.41 to 1.49 in three other groups. On one machine the largest process had 310 to 450 MB at 900/s, against 700 to 780 at 1,100/s | The gain lasts while the heap grows. Groups with small heaps used 1 to 3% more CPU time, which is probably the cost in a steady state |
| Pooled signature batches and payload buffers, pushes decoded without reflection, streamed large frames, fewer heap samples | 3.5 and 3.2% of the CPU time, in groups of a cluster of 32. They were measured only together, and each is about 1% or less of the profile | 75 lines |
| Pushes wait for their ballot once most ballots have one, instead of at three per ballot | Simulated at 2,000/s in three regions, with all pushes waiting: 17 messages per proposal instead of 42. In one region about 25% fewer (computed) | Simulated p50 and p99 changed from 63 and 86 to 64 and 85 ms in one region, and from 525 and 689 to 520 and 648 in three |

Waiting had been [rejected](batching.md#pushes-that-wait-for-their-ballot) because shards missed their block's sync. Verdicts now follow one round later, so an acknowledgement has that round too.

### One machine of 32 cores

Alternating runs of 12 s with 64 validators. The first run on a new machine is always slow, and the host was busy during the first three pairs at 900/s.

| Offered | Variant | Decided per second | p50, ms | p99, ms | CPU-ms |
|---|---|---|---|---|---|
| 1,100/s | Before | 159, 747, 733 | Timeout, 1,829, 1,932 | Timeout | 68.3, 33.8, 34.4 |
| | Priority, buffers and waiting pushes | 531, 817, 849 | 3,237, 1,485, 1,282 | Timeout | 38.6, 31.1, 29.9 |
| 900/s | Those and the smaller heap, 16 ingresses | 438, 552, 505, 894 | 3,561, 2,270, 2,214, 549 | Three timeouts, 1,353 | 48.7, 39.0, 39.7, 28.8 |
| | The same, 48 ingresses | 844, 868, 752, 887 | 1,262, 1,213, 1,431, 684 | 2,063, 2,360, 3,804, 1,326 | 31.5, 29.8, 33.1, 29.5 |

An ingress does much more work than its peers, and a full machine gives each process the same share. That probably explains the gain: 16 ingresses fall behind as readers too, and no panel can avoid that many.

## Tried and dropped

| Change | Result |
|---|---|
| Transparent huge pages for the heap | 7% more CPU time and 55% more memory in one run, and no change in another |
| Profile-guided optimization with the profile of separate machines | 4% more CPU time in two runs |
| zstd's default or better level for bundles | 1.3% more and 0.9% fewer bytes |
| All pushes wait for their ballot, without a timer (53da8c9c) | It deletes code, but an isolated proposal saves no message and leaves its readers less time |

## Not built

Of about 590 KB per decision, bundles are 350, rationales 90, shards 56, blocks 55 and the attempts in pushes 38 (computed).
Each of these would save 3 to 4% of the bytes: a reader computes its own shard; a push omits the item digests, which the reader computes anyway; a push without a bundle names its attempt by the ID.
The checkers' copies of rationales are 10%.
