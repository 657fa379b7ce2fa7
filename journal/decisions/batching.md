# Batching small messages

## Problem

Each proposal causes 63 pushes, and a pair of validators exchanges only 31 a second at the peak. In a profile of 64 processes on
32 cores, reading and writing frames took 15% of the CPU time and the scheduler's monitor thread another 5%, mostly per message
and not per byte. [transport.md](transport.md) had found that wakeups dominate.

## Options

With uniformly spread ingresses there is nothing to batch, so the client has to help. A client with 32 or more submissions in progress
sends up to 8 that start within 4 ms to one ingress, and a bulk connection waits 4 ms before it writes. Evidence is not needed until its
attempt is in a block, so the wait is off the critical path.

`declog bench --validators 64 --rate 750 --duration 10s` with `block_interval_ms = 80`, which fixes the cost of rounds, on a 32-core VM,
alternating runs. The first run of each variant was disturbed by other tenants.

| Variant | CPU-ms per decision | Commit p99, ms |
|---|---|---|
| Receiver polls every 4 ms | 54.0, 36.4, 36.2 | 4,370, 842, 767 |
| The same, with bursts and the 4 ms wait | 35.2, 35.0, 34.3 | 995, 700, 596 |
| Bursts and the wait, without the receiver's poller (chosen) | 40.8, 35.6, 35.0 | 4,552, 806, 668 |

At this rate a burst has three proposals, and gains 4%. The poller gained 2% more, but cost 180 lines, a second implementation for macOS and
up to 4 ms on every pull, so it went.

## Wrong guesses

- TLB misses. Transparent huge pages changed 37 to 38 CPU-ms into 37 (at 700/s, two undisturbed runs each).
- Idle threads. One core per process instead of two gave 36 to 37.

Every function costs about twice its microbenchmark when 64 processes share the cores and caches, and the profile is flat. The way forward
was to do less work per validator, not to schedule it better.

## Batches as messages

The first version only shared a write. The receiver still decoded, queued and verified each push on its own, and a whole-cluster profile had
the transport at 14% and the scheduler at 6%. Now the ingress gathers a burst into one `PushBatch` per peer, the attempt is encoded once for all
peers, the receiver verifies the batch in one job, and the transport no longer waits.

`declog bench --validators 64 --rate 1700 --duration 9s` on a 32-core VM, one binary with one change switched off. The leader turns spare CPU time
into rounds, so a gain shows as more blocks rather than as less CPU time per decision. Few runs, on a shared host: read differences below 10% as noise.

| Variant | Blocks | p50 / p99, ms | CPU-ms per decision |
|---|---|---|---|
| Bursts of 16 in 10 ms | 140, 135, and 84 in a disturbed run | 382 / 640, 391 / 681, 1,027 / 3,128 | 15.7, 15.6, 16.7 |
| The same, with one push per message | 117 | 474 / 740 | 16.4 |
| The same, with checkers that differ for each attempt | 115 | 464 / 787 | 15.9 |
| The same, with one job for each judgment, check and key lookup | 152 | 349 / 605 | 15.6 |
| Bursts of 32 in 20 ms | 156, 162 | 356 / 630, 349 / 586 | 15.5, 15.5 |
| Bursts of 64 in 40 ms | 140, 163 | 431 / 713, 370 / 679 | 15.4, 15.5 |

Separate machines have CPU time to spare and a slower network, so a long burst only delays them. The limits therefore start at 16 and double as
the client's mean latency rises from 150 to 300 ms. That rule is an interpolation and was not measured itself. Running a batch's judgments as one job shows no gain.

The first comparison was made in overload and gained only 7%. There, each retry went to an ingress on its own and cost 63 messages. Retries now join the current burst.

Bursts form within one client process. Many small clients get no batches, and pay about what the row with one push per message shows or more, because its pushes
still left in bursts. Letting all clients choose the ingress by time slot would cover them, but nothing would bound a slot's load, and 16 incompressible
bundles already occupy a 400 MB/s link for 66 ms. It was not built.

Keepalives went from every 0.5 s to every second. Idle ordering connections had sent 8,000 a second in the cluster, more than all consensus messages. The gain was not measured separately.

## Pushes that wait for their ballot

With separate clients, a batch that left 4 ms after its last push rarely had a second one. No peer needs a push before the block with its attempt, so commit 5f4d0f9 sent all pushes with the ingress's ballot.
A temporary trace on 64 VMs of 4 cores at 2,000/s, one run of 10 s each:

| Pushes leave | Shards that miss the fsync of their block | Blocks until available | CPU-ms | p50 of single proposals, ms |
|---|---|---|---|---|
| At once | 1.4% | 1.02 | 38.6 | 105 |
| With the ballot; the first run on these VMs | 7.6% | 1.09 | 39.9 | 108 |
| As now; other VMs and later commits | 1.7 to 2.5% | 1.02 to 1.03 | 35 | 88 to 96 |

The guess that waiting is free was wrong for rounds of 18 ms, and at that rate it saves few messages. A batch now waits for its ballot only while ballots average three attempts, and otherwise for 2 ms.
It leaves early at 80 KiB, which occupy a link of 400 MB/s for 7 ms. In `BenchmarkDissemination`, full batches take 10 messages per bundle instead of 63.

## Bursts

The same trace, with the last row's code, split the latency of bursts of 100 or more. Their median was 172 and 192 ms in two runs, against 88 and 96 ms for single proposals.
About 32 ms of the difference was outside the ingress's handler, 40 to 45 ms inside the cluster, and the rest in the generator and the ingress's queue.
The rounds that carry a burst take about twice as long, and a burst needs 1.8 blocks to its decision instead of 1.3. A burst of 300 is 28 ms of work for all 256 cores (computed), so p99 cannot reach 100 ms at this cost.

A validator now judges a block's attempts round-robin by client, so that the verdicts that miss the block vote are the burst's own. That gain was not measured by itself. Others still share the longer rounds.

| Tried, with one seed, alternately | p50 / p99, ms | Decided/s of 6,000 offered |
|---|---|---|
| 2 evidence workers (kept) | 95 / 213, 103 / 250 | 4,167 |
| 4 workers | 98 / 231, 102 / 219 | 3,927 |
| 4 workers, and a block vote that waits up to 12 ms instead of 5 for verdicts | 96 / 224 | |

An earlier single run with 4 workers had looked like a gain of 100 ms at p99. It was compared with the first run on fresh VMs, which is always slower.
