# Archive

Figures come from a 32-vCPU AMD EPYC VM with ext4, at a load average of 50 to 200 from other work. The current ones are in docs/operations/archive.md.

## Problem

Every validator kept every entry, block and shard, and a Pebble index of all keys: 155 KB per decision over 64 validators, for 189 billion
decisions. A validator with an empty disk fetched all entries before it admitted a proposal.

## Who decides a segment

The ledger could have cut segments and computed their roots. That would put compression and coding on the loop. Instead each validator derives
the boundaries and the bytes from its store, and the ledger only counts equal records. It knows nothing of the object format. The price
is that sealing is sequential, and that the compressor's output is part of the protocol; a golden file pins it.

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
eviction. Instead such a shard is now appended again, and a partition is deleted only behind a barrier (docs/internals/storage.md).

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
  by 3 million. A profile there showed the ledger's digest windows, and maps with a bounded number of keys that had grown under churn. See [below](#what-grew-with-history).
- The first fuzz seed, an offset of 2^63, panicked the in-memory file system. The server now bounds the offset.
- Archive seed 88 had no commit within 10 s of the heal. A Byzantine validator's quota of block space, 4 MiB, exceeded the test's window of 2 MiB, and the
  data was inside the idempotency window, so admission was refused as specified. The script now waits until no window is full before it starts that clock.
  That is a weaker check than the other seeds have. With it, seeds 0 to 799 passed. A review then limited it to the seeds
  in which a validator wastes block space; see [fault-runs.md](../measurements/fault-runs.md).
- Object keys first named only the segment number. A validator that restarted with another compressor would have overwritten an object that it had
  acknowledged, so keys name the header's root.
- Readers first assumed that validator `i` has shard `i`. After a membership change that moves indexes, nobody would have had the shard that was asked for.
  Responses now name their shard.

## The cost of sealing

A profile of 64 validators on one machine gave the builder 2.2 ms per decision, and the store 2.0 ms more. The builder read back and decoded what the replica had
held in memory two seconds earlier. Handing it the ledger's objects was rejected: it waits seconds for each seal and must also work after a restart, so it would need both paths.

The table has each step's CPU time per decision over all validators, in us, from one profile before and one after. Both runs were overloaded and noisy, and
other changes landed between them; the unchanged check of the shard shows how comparable they are.

| Step | Change | Before | After |
|---|---|---|---|
| Decode entries, derive search keys | Read the few fields from the bytes; hash the proposal in place | 582 | 77 |
| Compress entries | Snappy instead of zstd | 435 | 69 |
| Blocks | Snappy skips the compressed payloads; rationale digests come from the executed block, so none is decompressed | 389 | 115 |
| Read shards | One system call for neighbours; no copy in decoding | 296 | 107 |
| Read entries | One system call for the slots, one per block | 127 | 55 |
| Merkle nodes | Read about 20 per stripe from the store instead of hashing every entry | 114 | 16 |
| Verify the shard against its root | None | 110 | 114 |
| Builder | | 2,211 | 680 |

`BenchmarkBuild`, alternating, went from 51, 46 and 47 us to 16, 14 and 17 us. With [the store's changes](storage.md#keys-without-a-memtable) the sum is 1.7 ms, where 1.4 was the goal.
On an otherwise idle machine at 1,000/s, alternating, that commit alone took the cluster from 31.5, 26.4 and 26.4 to 25.9, 25.8 and 25.9 CPU-ms per decision, and commit p50 from 981, 264 and 236 to
215, 211 and 202 ms. Below saturation the leader spends freed time on more rounds, so the first figure understates the gain.

Snappy costs 198 bytes per decision in `BenchmarkFullCommittee`, and 0.1 of 44.8 kB in `declog capacity`: most of an entry is either random or an exact repeat, so
entropy coding has little to add. S2 was not tried, because its assembly and Go encoders need not give the same bytes. Computing only the own shard is not possible:
the root covers all 64, and without it a reader could not identify `t` lying validators.

All validators complete a segment at the same entry and resume at the same block. Joining the 16 MiB object now happens after the staggered delay, and the backlog is
worked off at two to four times the log's speed instead of at once. The one trial of this, 64 validators at 1,500/s for 40 s on one machine, says little, because all six runs were overloaded:
p99 was 4.5, 4.4 and 4.3 s without it, and 4.2, 3.9 and 3.9 s with it.

## What grew with history

The heap at 1, 3, 6 and 10 million entries was 55, 67, 78 and 79 MiB, with the header cache already cut from 256 to 32 entries. Heap profiles found two causes that were not caches.

- The ledger's map of decided keys has a constant 240,000 keys, but the digest windows' maps grew from 10 to 21 MB by 6 million entries: Go splits a table that tombstones have filled.
  The map now has 256 shards, and each is copied after as many deletions as it has keys. Copying one large map would stop all validators at the same block.
- The first run to 100 million then gave 69, 76, 78 and 81 MiB at 1, 10, 40 and 100 million. That met the 20%, but the slope was not zero. A store that made 40,000 snapshots
  showed a leak in Pebble; see [storage.md](storage.md#what-pebble-does).

I expected that fix to remove the slope, and it did not: the second run gave 70, 71, 77, 76 and 81 MiB at 1, 10, 40, 80 and 100 million. The cooldown, and cached headers that have children, are
bounded and may explain the rest, but that heap was not profiled. A run with 8 entries per block and no cold reads stayed between 43.5 and 43.8 MiB from 1,248 to 2,498 segments,
where 100 million entries make about 1,500.

Two errors were in the benchmark. The cold reads of one stop filled caches that counted only at the next, and the ledger's snapshots by entry count made the replay vary from run to run.
Append CPU varied between 47 and 70 us with the machine's other load, so the benchmark ends by alternating between the long log and a new short one.

## A false alarm

Three partitioned validators logged that their object store had lost data. The probe reads the last object that the sealer has passed, and the sealer also passes a segment that it
cannot build and leaves to the keeper. Without `t+1` peers the keeper cannot restore it, so the probe found it missing and marked every object as unverified. A test reproduces this;
the logs of that run were not kept. The probe now skips what is known to be missing.

minio-go's source showed a second way to the same alarm: a response that breaks off gives `io.ErrUnexpectedEOF`, which the bucket's interface reserves for a truncated object.
A server that ignores `Range` looked the same, and a deleted bucket did not count as a loss.

## Draining a backlog

After an outage of all object stores, 2 of 12 simulator seeds still had a full hot window after 10 s. The first guess was the upload backoff, but the first seal came after 2 s.
Sealing then ran at 2.5 segments/s, because each segment waited for one maintenance tick to send its acknowledgement and for another to notice its seal.
Both are now events. Those 2 seeds and 16 others pass.

## The duration of a scrub

At a fixed 8 MiB/s, a pass over three years of peak load took 189 days. A fixed higher rate would burden every small archive. Sampling, or trusting the store's own checksum,
would not read every byte. The default now gives each object the shorter of its time at 8 MiB/s and its share of 30 days: 50 MiB/s at the end (computed).
The pause used to start after each read, so latency lowered the rate; it now follows a schedule. Objects are read one at a time, so the store must deliver one in 0.3 s.

## Roles

The S3 library's provider handles web identity, container roles and instance roles. It is off unless `use_role` is set: as a fallback, it would turn a forgotten key from
an error at the start into timeouts against a metadata address. It is tested against a loopback mock only, not against AWS.

## Reads in detail

The ledger's *catalog* is a tree of segment records. A read walks it to a segment's header, and then fetches one *stripe* of about 128 KiB of entries,
with the Merkle nodes for their proofs. Each fetch asks a few more than `t+1` validators, and all after 100 ms. A validator serves each peer `1/N` of 256 MiB/s.

Archived evidence shards have no proofs, which would add 12 KB per decision. The reader decodes `t+1` of them, compares the entry's shard root, and on a mismatch
tries random subsets. With many lying or absent validators that can time out, but the result is never wrong.
