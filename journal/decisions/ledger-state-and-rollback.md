# The ledger's state in a long run, and its cost per decision

## Problem

The state of [claim validation](claim-validation.md) grows for an hour, and a rollback restored all of it. Both benchmarks understated the costs.
`BenchmarkConflictState` gave a commit one attestation instead of two or three, and recorded each result at once. `BenchmarkSteadyLoad` had decided nothing since the firewall policy got a fifth obligation. It now fails in that case.

## Changes

| Change | What it gains |
|---|---|
| A chunk stores each *shape* of a footprint once. A record keeps the change's key and its distinct times | All of the smaller heap |
| A rollback does not hash the snapshot that its own process has built or verified | The restore without claims |
| The journal of writes is indexed by chains in flat arrays instead of 512 maps. Dropping a bucket updates nothing | A part of the restore with claims, not measured alone |
| Compaction copies records, and encodes them again only if at most 1,024 remain | The slowest blocks with results |
| Pages are searched by interpolation, and a chunk keeps its first index | 27 to 18 us per applied claim, but the first figure is wall time |
| A rollback does not verify the ballots that its process has verified | By computation, up to 0.4 CPU-s for 270 blocks. Not measured |
| Endorsements with over four citations take the decoder's short path | `Prepare` from 7.5 to 6.8 us per proposal |

One hour at 2,000 commits/s, before and after. The versions ran at the same time on a busy machine. The restore is wall time, and the other times are the thread's CPU time.

| Each commit is | Heap, MB | Snapshot, MB | Restore, ms | p99.9 of a block, ms | One snapshot, ms | us per claim |
|---|---|---|---|---|---|---|
| Never claimed | 571 to 286 | 553 to 271 | 333 to 3 | 0.9 to 0.7 | 1.1 to 0.8 | |
| Claimed | 831 to 546 | 763 to 480 | 491 to 42 | 2.4 to 1.5 | 3.6 to 3.3 | 10.6 to 7.0 |
| Applied after 30 s | 238 to 243 | 191 to 189 | 187 to 427, and 135 in a repetition | 7.8 to 2.5 | 4.6 to 4.3 | 28 to 18 |

Snapshots already shared their unchanged parts, and these bytes have no pointers, so neither needed a change. The benchmark leaves out the window of idempotency keys, which a restore also indexes. No cluster ran for an hour.

`TestRandomClaimHistories` gave the same answers before and after these changes.

## What is missed

- **The state is not small.** A footprint needs about 20 bytes that do not compress, and a write 18. Only claims that bring their own footprints would avoid the first.
- **A rollback still executes up to 4 s of blocks again**, outside the loop: by computation up to 0.15 s at 2,000/s. An undo log would touch every mutation of the ledger, for an event that comes only with a change of leader.
- **A decision costs 24 us per validator warm, measured before the changes to footprints, and about 43 us in a cluster of 8, against a floor of 12.** SHA-256 alone is 4.3 us. The rest is flat: in that cluster, the entry, the footprint and the admission took 0.3% of the CPU time each, and all of `Execute` 2%.
  Votes are already tallied by columns, and the store already appends once per block and indexes once per snapshot. Arrays per block and decoding without allocation were therefore not built: the allocator is a tenth of the ledger's time.

## What failed

- With three locations for one obligation, 38% of the benchmark's proposals waited for confirmations, which it never sends. The reference load has two.
- Measured in wall time, the slowest blocks took 21 ms in both versions. That was the busy machine.

The changes add 277 lines and remove 105.
