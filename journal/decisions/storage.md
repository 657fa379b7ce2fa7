# Storage

All figures come from a 32-vCPU AMD EPYC VM with one ext4 virtual disk, shared with builds and tests.

## Problem

A decision waits for `fdatasync` about four times, and 64 validators share the disk. Storage should cost
about 10 us of CPU per decision, and must survive torn writes, bit flips and a full disk.

## One log

Separate files for blocks, safety state and shards would need three syncs a round, so all go to one log.
Entries were first planned as a derived file. They are in the log too: repair needs an append-only heap with
slots that point into it, and the log already is one. The price is about 700 more bytes per decision in each
sync, and a second copy of the entries that are replayed after a restart.

## Preallocation

A throwaway program ran 64 threads, each writing to its own file and calling `fdatasync` every 25 ms. Modes
alternated for three rounds of 3 s. Each cell is p50 / p99 in ms for write plus sync.

| Load | Mode | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| 50-200 KB, quiet machine | Plain append | 4.5 / 7.4 | 4.9 / 8.0 | 5.1 / 8.5 |
| | `fallocate` 32 MiB, size kept | 3.3 / 6.4 | 4.1 / 6.9 | 4.0 / 7.4 |
| | `fallocate` 32 MiB, size extended | 3.5 / 6.5 | 4.2 / 15.3 | 4.3 / 8.1 |
| | Zero-filled before the run | 2.4 / 4.5 | 3.2 / 7.0 | 2.7 / 5.0 |
| | The same, while zero-filling the next file | 2.0 / 4.9 | 3.0 / 7.6 | 3.5 / 9.6 |
| 50-200 KB, busy machine | Plain append | 6.7 / 29.5 | 4.7 / 37.4 | 5.4 / 10.0 |
| | `fallocate` in 4 MiB steps | 5.4 / 25.3 | 4.4 / 11.4 | 4.8 / 10.0 |
| | Zero-filling ahead | 3.3 / 13.6 | 2.1 / 8.9 | 2.9 / 9.3 |
| 100-400 KB, busy machine | `fallocate` in 4 MiB steps | 4.7 / 13.5 | 5.0 / 13.6 | 4.3 / 13.1 |
| | Zero-filling ahead | 3.4 / 15.5 | 3.2 / 21.7 | 3.0 / 56.6 |

Zero-filling has the best median, by 0.5 to 2.3 ms, because the sync changes no metadata. But segments are never
recycled, so it doubles the bytes written, and at the heavier load, which is close to peak traffic with
incompressible evidence, its p99 was worse in every round. The target is a p99, so the log uses `fallocate`.
Steps of 4 MiB limit the space that each restart wastes. Zero-filling is worth another test on a disk per validator.

## Index cost

`BenchmarkDecision`, one million decisions with three keys each. The variants are cumulative and ran once, side
by side, at a load average of 60 to 93, so differences of 1 or 2 us are noise.

| Variant | User us | System us |
|---|---|---|
| `L0CompactionThreshold` 8, columnar tables, 4 MiB memtable | 30.1 | 12.5 |
| Sorted batches | 28.8 | 12.2 |
| `L0CompactionThreshold` 48 | 19.2 | 8.6 |
| Row-block tables (chosen) | 16.8 | 7.9 |
| 6 MiB memtable (no gain, dropped) | 17.0 | 7.7 |

Every validator writes each key and only the ingress reads it, so a deep L0 is the right trade. The 10 us budget
is missed. A profile of the last variant shows, per decision, 5.3 us for sorting and memtable insertion, 4.3 us for
writing and syncing the log, 3.5 us in `Finalize` and 3.1 us for flushes and compactions. The benchmark process peaked
at 90 MB resident. Not tried: keeping keys in a hash table until the snapshot and ingesting one sorted table, which
would remove the memtable.

A digest truncated to 16 bytes has collisions that cost 2^64 hashes to find. A keyed MAC has the same width and
gives a client nothing to search, without a read of the entry to confirm each hit. A merge operator that keeps
the minimum makes replay, repair and re-indexing commute, without a read before each write.

## What the fault tests found

- Pebble panics when the directory sync after a marker move fails, so the guard hides that error and records it.
  The first version hid it and let Pebble continue: the MANIFEST then named a table that a power loss removed, and the
  whole index was lost. The guard now refuses all writes after the first error.
- Pebble 2.1.7 does not sync the directory between creating a MANIFEST and its marker. A simulated power loss during Open kept
  only the marker. The guard adds the sync.
- `vfs.File.Write` may modify its argument, and the in-memory file system does so under the race detector. Readers
  share the log buffer, so the log uses `WriteAt`.
- Pebble's table statistics read tables in the background, and reported corruption at any point during Open.
  They are off, and Open retries once after deleting a corrupt index.

## Keys without a memtable

The figures are CPU time per decision over 64 validators, in us, from the [same two profiles](archive.md#the-cost-of-sealing) as the builder's.

| Step | Change | Before | After |
|---|---|---|---|
| Flush | Keys wait for the snapshot and are ingested as a table; slots are byte runs instead of map entries | 432 | 59 |
| Key lookup | A hash table instead of the memtable's skip list | 281 | 66 |
| Scrub | Entries and nodes are read in bulk | 244 | 60 |
| `Finalize` | The ledger passes the leaf hash | 286 | 205 |
| `AppendShard` | None | 251 | 266 |
| Log write and sync | None | 332 | 300 |

Ingestion is not in the table: the second run had too few snapshots. `BenchmarkDecision` includes it, and went from 20, 18 and 19 us of user time to 11, 10 and 12 us; system time stayed at 8 to 10 us.
What remains is mostly cache misses in the key maps, and the kernel's allocation of page cache. The bytes written are unchanged: dropping the second copy of the shard root would save 1.5%.

The cache of written slots went with the slot map. It had hidden a stale descriptor of a slot file that was deleted while the store ran, which 87 of 121,163 seeds then found.

## Lookups in a full window

"Only the ingress reads a key" had become false: each checker does too. No benchmark had filled the default window, and there a lookup missed the cache for the whole Bloom filter of a table at every
level of every partition. Each partition below has 10.8 million keys; the figure is the CPU time of a lookup of an absent key while the last one fills. Each variant ran once.

| Variant | 1 partition | 2 | 3 | 4 |
|---|---|---|---|---|
| Filters at every level, default table sizes | 24 to 33 us | 85 to 118 | 231 to 579 | Not run |
| Filters only at level 0 | 38 to 45 | 82 to 119 | 223 to 261 | 397 to 526 |
| The same with 32 MiB tables and a base level of 512 MiB | 30 to 35 | 67 to 79 | 140 to 148 | 196 to 209 |
| The same with 32 MiB tables and `L0CompactionThreshold` 24 (chosen) | 33 to 38 | 69 to 72 | 125 to 127 | 152 to 167 |

Writes cost 2 to 10 us per decision in all of them. At about ten lookups per decision, a full window should still add 3 ms over the cluster, which no run of minutes shows. Checkers could skip the partitions that are
older than the idempotency window and save about half of that. It was not done, because it would shorten the protection against a faulty ingress to the promised minimum.

## What Pebble does

These were checked in the source of 2.1.7.

- `Ingest` needs a synced file, which closing the table writer provides. It syncs the directory and the MANIFEST, and is atomic over several tables.
- With `DisableTableStats`, the list of tables that await statistics is never emptied, and each table that `Excise` cuts joins it. A store with small partitions grew from 1.6 to 2.8 MB of heap
  over 36,000 snapshots. No table spans two partitions now, and the same run stays at 1.2 to 1.4 MB.

## Microbenchmarks

These figures precede the [key filters](key-filters.md). Measured on a 32-vCPU AMD EPYC VM with ext4, while other work kept the load average between 20 and 70.

    CGO_ENABLED=0 go test -run '^$' -bench Decision -benchtime 300000x ./internal/store/storage
    CGO_ENABLED=0 go test -run '^$' -bench 'Read|Simulation|FullIndex' ./internal/store/storage

| Operation | Cost |
|---|---|
| One decision (700-byte entry, 1,000-byte shard, 500 bytes of block), with syncs, three runs | 10 to 12 us user and 8 to 10 us system CPU; 2,487 bytes |
| Writing a decision's keys to a full default window, with compactions | 4 to 7 us |
| Lookup of an absent key: 200,000 entries; 1, 4 and 7 partitions of the default window | 16 us; 38, 149 and 317 us |
| Entry and inclusion proof, recent / old | 23 us / 42 us |
| One `Scrub` call | 2.9 ms |
| Open and Close with 7.8 s of log after the snapshot | 53 ms |
| Open and Close of an empty in-memory store | 53 us |

## Dropping a partition

The log and the index are divided into *partitions* of an eighth of `hot_window_bytes`. A snapshot drops the oldest partition if all of these hold:

1. It is *settled*. Shards precede their entries, so the replica waits four evidence timeouts after the partition's end, and then until
   every attempt that it has seen in a block is decided or dropped.
2. All that depends on it is below the *low watermark*: sealed by a quorum, and for entries also older than the idempotency window.
3. The snapshot itself does not need it.
4. The window is more than 3/4 full and this validator has uploaded its own objects, or it is overfull.

Files are deleted over several snapshots, so leave room for 1/8 more than the window.

## Recovery from each kind of damage

A start loads the newest intact snapshot, scans the log after it, and executes those blocks again. Its time does not depend on history.

A *gap* is a range of entries or blocks above the low watermark that is missing or corrupt. Reads and a background scrub find gaps, and the replica fills them from peers.
A lookup that finds no idempotency key is conclusive only while there is no gap in the entries.

| Fault | Result |
|---|---|
| Torn log tail | Ignored, with a warning |
| Damaged record or missing segment in the tail | Skipped and logged; later records survive |
| Damaged entry, block, slot or tree node | A gap |
| Damaged shard or rationale | Its read fails until it is appended again. The scrub does not read shards |
| Damaged manifest or part | The previous snapshot is used; without one, the whole log is scanned |
| Index missing, outdated or corrupt | The scrub rebuilds it. Until then, all entries below the snapshot are a gap |
| One identity file damaged | Rewritten from the other |
| Both damaged | The start fails. Use an empty directory; the validator catches up from peers |
| `ENOSPC` or `EIO` on a write | Every later sync fails. The validator reopens the store until writes succeed |
| `EIO` while reading the tail | The start fails |

The journal has the [costs](#microbenchmarks) of these operations and of the [filters](key-filters.md).
