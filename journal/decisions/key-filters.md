# Key filters, and other costs of the store

## Problem

The ingress and each checker look up every proposal's idempotency key, which is nearly always absent. That lookup read tables in every partition,
so the CPU time per decision grew for three hours, until the hot window was full. No short benchmark showed it.

## Options

| Option | Result |
|---|---|
| Pebble's own filters at all levels | A lookup loads a table's whole filter through the block cache, which would have to hold them all |
| A filter of idempotency keys only, saved with snapshots | A third of the memory, but a new file that must agree with the index after every crash. A stale one would hide a decided key. Not built |
| A filter of all keys, rebuilt from the index in the background | Chosen. No format changes, and an incomplete filter is never consulted |

Keys are MACs, so the filter takes its word and five bits directly from the key. Adding keys is 0.5% of the index's CPU time.

    CGO_ENABLED=0 go test -run '^$' -bench FullIndex -benchtime 1x -timeout 0 ./internal/store/storage

These are CPU times of one run each, on a 32-vCPU VM whose load average was between 70 and 370. A quiet machine had measured 317 us for the last row before.

| Partitions | Absent key, before | After | Writing a decision's keys, before | After |
|---|---|---|---|---|
| 1 | 60 us | 2.3 us | 11.6 us | 10.8 us |
| 4 | 253 us | 10 us | 11.0 us | 14.4 us |
| 6 | 640 us | 15 us | 13.8 us | 12.6 us |
| 7 | 1,072 us | 33 us | 12.6 us | 12.2 us |

With 76 million keys, opening the index takes 28 ms, and rebuilding the filters 23 s of one core. They take 112 MiB.

What remains of a full window's extra cost, computed for 9 lookups and 64 writers: 0.3 CPU-ms per decision for false positives, and 0.5 for compactions, which a new log has not begun.
The lookups alone were 9.6 before.

## Tried and not kept

**Fewer compactions.** They are two thirds of the index's CPU time. A level 0 threshold of 64 instead of 24 lowered the writes from 11.0 to 8.5 us per decision,
and raised the lookup of a present key from 48 to 67 us, in one partition. Closed partitions could then keep more tables than the limit on open files, and retries are most frequent during a recovery.

**Feeding the archive from memory** (commit 2aec5db, removed by 4599179). The log kept its last 24 MiB, and the builder took entries and shards from there without a system call, copy or checksum.
The estimate was 0.5 CPU-ms per decision, or 8 us per validator. Three runs of each, side by side on the loaded machine:

| | Page cache | Memory |
|---|---|---|
| `BenchmarkBuild`, CPU in the builder | 5.15, 4.84, 4.80 s | 5.00, 4.31, 5.06 s |
| Of that, reading and summarizing entries and shards | 1.61, 1.22, 1.21 s | 1.09, 0.83, 0.99 s |
| `BenchmarkDecision`, CPU per decision | 23.4, 24.7, 25.9 us | 24.6, 25.8, 26.8 us |
| The same, allocated bytes | 1,397 | 4,301 |

The builder saved about 1.6 us per decision, and the log lost 1.1 us, because it could no longer reuse its buffer. The estimate was wrong about where the time goes:
half of the builder's is the compression, coding and hashing of all 64 rows of each stripe, which every validator needs for the root that it acknowledges.
Another 13% verifies each evidence shard. That check stays, because the archive then drops the shard's proof.

## Later changes

On 64 VMs at 2,000/s, storage and the archive took 40 of a validator's 531 us per decision: the builder 16, appending 12, syncs 7 and snapshots 4.
`BenchmarkDecision` now also looks up every seventh key and reads each shard. These are three alternating runs of 100,000 decisions on a loaded machine:

| | User CPU per decision | Stored bytes |
|---|---|---|
| Before | 12.4, 13.7, 12.9 us | 2,487 |
| Buffered keys enter a map only when their kind is looked up | 11.3, 12.9, 11.1 us | 2,487 |
| Also a shard record without a second copy of its root; not kept, because it changes the format for 1% | 12.0, 12.1, 12.0 us | 2,459 |

The gain in time is near the noise, but three map insertions per decision have left the loop. `BenchmarkOpenAfterCrash` opens a store with 20,000 decisions after its snapshot in 172 ms, so a restart waits for the replay, not for storage.
