# Archive

Figures come from a 32-vCPU AMD EPYC VM with ext4, at a load average of 50 to 200 from other work. The current ones are in docs/archive.md.

## Problem

Every validator kept every entry, block and shard, and a Pebble index of all keys: 155 KB per decision over 64 validators, for 189 billion
decisions. A validator with an empty disk fetched all entries before it admitted a proposal.

## Who decides a segment

The ledger could have cut segments and computed their roots. That would put compression and coding on the loop. Instead each validator derives
the boundaries and the bytes from its store, and the ledger only counts equal records. It knows nothing of the object format. The price
is that sealing is sequential, and that zstd's output is part of the protocol; a golden file pins it.

A seal as a log entry was rejected, because every reader would have had to know the new kind of entry.

## The catalog

A flat list of segments is about 8 million records after three years, in the snapshot or on every disk. The catalog is therefore a tree whose inner
nodes are segment headers, and the ledger holds only its roots: 15 records at 10 million entries. It needs no new transfer protocol, because a header is read like any stripe.

The first plan for proofs read, for each right sibling, the stripe that completes it: up to 19 stripes of 22 shards each. Records now carry the
nodes that are at least half as large as their subtree, so the walk to the entry finds most siblings on its way.

Retention deletes whole subtrees, which lets the ledger decide it from its own state. With plain base-32 subtrees one root can cover all history,
and data would stay for six years. So a record does not absorb those that are more than 1/32 of the retention period older.

Pruning by time alone would have broken retained receipts: a decision names its configuration by the index of the entry that installed it, which
may be years older. The ledger keeps those indexes and does not prune past the one in force.

## Evidence without proofs

A shard's Merkle proof is 192 bytes, or 12 KB per decision, against a budget of 4 KB. These were considered, and only the last was built:

| Option | Why not |
|---|---|
| Store the 64 leaf hashes with the log | 2 KB times 2.9, and only checkers know them |
| Re-encode evidence per segment | No validator has all bundles |
| Berlekamp-Welch decoding | Needs 22 + 2f shards, so sealing would wait for 48 validators, and it is a second decoder |
| Decode 22, compare the root, try random subsets | Chosen |

The expected number of tries is C(n, 22) / C(n - lying, 22): 9 for 5 lying validators among 64, 48 among 43, and 80,730 among 27. One success identifies
all lying validators that answered. The log's stripes keep their proofs, because the log is promised for `t` lying validators and evidence only for `f`.

## Deleting local data

The dangerous record is a shard: it is written before its entry exists, and the wait is unbounded, because deadlines pause in an outage.
Worse, a validator acknowledged a retried attempt from a stored shard of any age. Copying live shards forward would scan all unsealed entries at each
eviction. Instead such a shard is now appended again, and a partition is deleted only behind a barrier (docs/storage.md).

Deleting old keys from Pebble one by one conflicts with the index's minimum merge: a stale key would hide its reuse and then be deleted with it.
Keys now begin with their partition's number, and `Excise` drops a range without a compaction.

When only its own object store is down, a validator cannot stop the others from admitting. It can exceed its window or delete sealed data that it
never acknowledged. It deletes, because the quorum's promise does not count on it. Its rationales of that time are the loss.

## Object store client

| Program, `CGO_ENABLED=0` | Binary | Package initialization | Resident at start |
|---|---|---|---|
| `net/http` only | 8.5 MB | 1.1 ms | 4.9 MB |
| gocloud.dev v0.49 with `s3blob` and `fileblob` | 31.1 MB | 5.7 ms | 14.1 MB |
| minio-go v7.4 | 11.0 MB | 4.8 ms | 7.1 MB |

`fileblob` also never calls `Sync`, so an acknowledged object could vanish in a power loss. The directory store is 60 lines on the store's own
file helpers, which also gives the simulator its in-memory bucket. S3 uses minio-go.

## Wrong guesses and failures

- The builder was meant to find shards in the key buffer, which held 4 s of them. Once it fell behind, each Pebble lookup cost 50 us, two thirds
  of its time, and it stayed behind: 305 us of CPU per entry in `BenchmarkHistory`. A map of the last 65,536 to 131,072 shard locations gave 133 us.
- The heap in `BenchmarkHistory` rose from 44 MiB at 1 million entries to 105 MiB at 30 and at 40 million. I blamed the header cache, but with that cache emptied it still rose from 48 to 77 MiB
  by 3 million. A profile there showed the ledger's digest windows, and maps with a bounded number of keys that had grown under churn. The later rise was not profiled.
- The first fuzz seed, an offset of 2^63, panicked the in-memory file system. The server now bounds the offset.
- Archive seed 88 had no commit within 10 s of the heal. A Byzantine validator's quota of block space, 4 MiB, exceeded the test's window of 2 MiB, and the
  data was inside the idempotency window, so admission was refused as specified. The script now waits until no window is full before it starts that clock.
  That is a weaker check than the other seeds have, and the same author made it. With it, seeds 0 to 799 passed. A review then limited it to the seeds
  in which a validator wastes block space; see [fault-runs.md](fault-runs.md).
- Object keys first named only the segment number. A validator that restarted with another compressor would have overwritten an object that it had
  acknowledged, so keys name the header's root.
- Readers first assumed that validator `i` has shard `i`. After a membership change that moves indexes, nobody would have had the shard that was asked for.
  Responses now name their shard.
