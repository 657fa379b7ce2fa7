# Moving work from Execute to Prepare

## Problem

`Execute` runs on the loop between a certificate and the next vote. On 64 VMs it took 52 us per decision at 2,000/s, 8.3 ms of a 40 ms round with slow judges, and 11 of 43 ms at 4,000/s.
The warm benchmark took 15 us, and [its profile was flat](tally-in-place.md). The VMs' profile showed why they differ: its leaves were map probes, comparisons of strings and the clearing of new memory. Each block runs with cold caches.

`Prepare` has about 8 ms in a job while the block awaits its certificate. Readers use the ledger meanwhile, so it may write nothing that they see.

## Method

`BenchmarkSteadyLoad` now writes 32 MiB before each block, and 8 MiB before `Execute`. The recorded input has 2,407 decisions of 64 simulated validators at 2,000/s, and ran through the same stages. It is not in the repository.
With it, the old code took 33 to 63 us, like the VMs.

The variants ran at the same time on one core each, and changed cores between three runs. The 32-core host had a load average of 70 to 150, so differences below 20% show nothing.
Figures are wall time in us per proposal, including the collector.

## Results

| Load | Stage | Before | Kept | All tables staged |
|---|---|---|---|---|
| Recorded, 2,000/s | `Execute` | 33, 46, 63 | 25, 26, 28 | 22, 25, 28 |
| | `Prepare` | 8, 10, 12 | 24, 26, 28 | 24, 34, 38 |
| 2,000/s | `Execute` | 21, 25, 28 | 12, 14, 15 | 11, 13, 16 |
| | `Prepare` | 4, 5, 6 | 13, 15, 15 | 12, 15, 18 |
| 4,000/s | `Execute` | 24, 26, 27 | 14, 16, 26 | 14, 16, 17 |
| | `Prepare` | 5, 5, 5 | 15, 16, 26 | 16, 17, 19 |
| A claim and a result for each commit | `Execute` | 79, 79, 90 | 41, 51, 56 | 40, 46, 46 |
| | `Prepare` | 7, 8, 9 | 38, 48, 53 | 41, 44, 44 |
| Slow judges, 9,200 pending | `Execute` | 55, 62, 73 | 52, 55, 64 | 36, 39, 46 |
| | `Prepare` | 15, 17, 19 | 29, 32, 36 | 68, 83, 89 |

By the medians, `Execute` fell by about 40% with instant judges or gates, and by 13% with slow judges. **The CPU time did not fall.** It is equal with instant judges, and about 10% higher otherwise.

On 64 VMs at 2,000/s, `Execute` fell from 7.5% to 4.6% of the followers' CPU time, and `Prepare` rose from 1.5% to 3.7%. Those are single profiles, with other changes between them.
At 4,000/s a voter's execution still took 6.7 ms of a 38 ms round, and with slow judges 3.4 of 19 ms.

The changes were measured together. The shares are those of the VMs' profile of `Execute` before them.

| Change | Share that it concerned |
|---|---|
| Authorizations, objections, counts of variants and the encoding of durable batches wait for the next `Prepare` | 19% |
| Four or more votes on a proposal are tallied on a copy of its table | 13% |
| `Prepare` allocates the result, the entries' bytes and the batches | About 8% |
| `Prepare` collects the acknowledgements of rationales | 3% |
| A stage is evaluated once instead of for every later stage too; the search for a standing approval is stateless | 3% |

With gates, decoding the footprints in `Prepare` was part of the first step, from 78 to 45 us. A block now answers its claims before it records its results, whose writes can then wait too. With a cheaper encoding of the entry, that gave 52 to 41 us. Both are single runs.
Claims' signatures are verified by up to three goroutines. That was not measured.

## What failed

- **Staging every table.** The commit "Apply all votes and releases to copies of their tables in Prepare" is the last column. `Execute` only swaps pointers, but each vote costs two copies of 450 bytes.
  It takes 16 us off the critical path and adds 51 beside it, or 2 CPU-ms per decision over 64 validators. Both stages exclude each other, so a slow host would fall behind sooner. It may pay where cores are idle; only separate machines can tell.
- **Loading memory in `Prepare`,** so that `Execute` finds it in the shared cache. Without it, `Execute` took 20.0 instead of 19.6 us, and `Prepare` with slow judges 30 instead of 43.
- **Huge pages** by `madvise` on the heap: 27 against 29 us. We did not verify that the kernel supplied them.

## The backlog

- Each block evaluated every proposal beyond its deadline. It now evaluates 256 per domain, and all of them every 500 ms. Such a backlog was not timed.
- Each block walked all unavailable attempts to find the newest. It now starts from the end of that list.
- **A snapshot of 100,000 pending proposals still delays a round by about 220 ms** on three cores, and has 86 MB (`BenchmarkSnapshotOfBacklog`, one run). 9,200 take 20 to 45 ms on one core.
  With single votes every part changes between snapshots, so none can be reused. The remedy is a snapshot of the state some blocks earlier, encoded over those blocks, with a copy of each proposal before its first change. It was [built later](snapshot-of-a-backlog.md).
- A change of the awaited validators, and governance, still evaluate every pending proposal once.

## The bytes of a block

A recorded payload had 21 attempts and 71 ballots in 18.2 KB, from 39.6 KB before compression. These are the bytes that the removal of a field saves. Real signatures take twice as many as the simulator's.

| Field | KB |
|---|---|
| Attempts: change 1.6, manifest digest 0.8, shard root 0.8, signature 0.8, fingerprints 0.6 | 5.1 |
| Statements, with citations and the digests of rationales | 4.3 |
| Signatures of ballots | 2.7 |
| Inline ciphertexts | 2.4 |
| Digests of attempt IDs | 1.4 |
| Announcements and acknowledgements of batches | 1.9 |

We had expected the attempt's encoding to matter. Its digest of the policy, its summary and its field tags compress to under 0.3 KB together, so the format is unchanged.
Two candidates remain: the inline ciphertexts, and the parent's certificate of 4.3 KB, whose signatures may also be those of the block's ballots.
