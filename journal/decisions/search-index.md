# A tiered search index in each validator's object store

## Problem

A lookup by ID read the header and the Bloom filters of every segment. On four validators that took 250 requests with 32 segments, and 2,550 with 317.
Three years of peak load have 8.15 million segments, for which a review computed 14 hours per lookup. One submission without an attestation starts such a lookup.
A prefix read every entry, and nothing could find an idempotency key or a principal. The [measurements](../measurements/search-index.md) have all figures.

## Design

A run maps terms to the entry indexes of consecutive segments. It consists of Pebble sstables and a manifest. The package comment of `archive/index` has the three invariants that keep a search complete.
The scan stays, and serves whatever no successful lookup covers. So no state of the index needs its own answer in the API.

| Question | Options | Choice and reason |
|---|---|---|
| Fanout | 32, as reviewed: up to 340 runs, 3 rewrites (computed). 2: one run for each set bit of the segment count, about 9 rewrites (computed) | 2, up to 2^18 segments. 8.15 million segments have 40 runs, and an absent ID takes 80 requests. A rewrite cost 1.2 µs of CPU time per entry before compression was added |
| What a term points to | A segment, as reviewed, or an entry | An entry. The sealed filters lack the new keys, so a segment would have to be read in full. An entry that is still on the disk needs no request |
| Table format, for 720,000 entries | Columnar: 35.2 bytes per entry. Columnar with Zstandard: 33.5. Rows with Zstandard: 26.9 | Rows. With blocks of 64 KiB and a restart interval of 128, 2.3 million entries took 25.2 |
| Table size | 4 MiB: 139 MiB of manifests in memory at full size. 8 MiB with compression: 66 MiB | 8 MiB |
| Caches and Bloom filters for tables | None, or either | None. A million tables defeat a cache of their tails, and a filter would replace one request with a larger one. Neither was built |
| Durable state | `ArchiveProgress`, or a listing | A listing. A manifest describes sealed entries, so a rolled-back bucket has only fewer runs, never wrong ones |
| Repair | Read the entries again, or copy from peers | Both. With 64 validators a stripe takes 22 requests, and a rate that leaves the object stores usable gives 1.5 MB of entries per second. The largest run would take weeks. Tables depend only on their entries, so `f+1` equal manifests authenticate a copy, and 4.7 TB take 20 hours at the default rate (computed) |
| A predecessor's index | Adopt it, or delete it | Delete it. It has no proof, and its owner may have lied |

## What failed

- **The checksum of a table's tail did not identify the table.** The guess was that the index block commits to the rows. Pebble shortens separator keys, so two tables with different rows had the same tail, and a swapped table answered "absent".
  `TestValidTableOfAnotherRunHidesNoEntry` found it.
- **Checksums were taken for proofs.** A manifest, a tail and a block each had a CRC, whereas every other byte of the archive is verified against the catalog. So write access to an object store, without any key, could hide an entry.
  On 12 real validators whose manifests were cut to no tables, with correct CRCs, `get` answered "neither decided nor pending", and a retry of entry 150 was decided again as entry 5,354.
  A validator now signs each stored manifest, the manifest has the SHA-256 of each tail, and the tail that of each 32 KiB of blocks. The same forgery then changed no result.
  A MAC was rejected, because each key rotation would have cost a rebuild. A lookup makes the same two requests, with about 36 KB more; a manifest takes 12 bytes more for each table (computed).
- **The columnar format was expected to be the smallest**, because it stores constant trailers in no space. It was the largest.
- **A rebuild in the same directory left the earlier tables behind.** The listing of a run now deletes them.
- **Sorting strings took a quarter of a build**, mostly in the comparison of terms. A posting now carries the first 8 bytes of its term. Together with the new table format, a build fell from 9.3 to 6.1 µs per entry; the two were not timed apart.
- **`FindLastArchivedHeight` read every directory as one of segments.** A binary without the fix did not become ready beside an index. It now reads only numbered directories.

## What each part gains

| Part | Gain at 317 segments on four validators |
|---|---|
| Runs | An absent ID takes 24 requests instead of 2,560, and an unattested submission 48 instead of 1,790 |
| Resources in order | An absent prefix takes 24 requests instead of 4,690 |
| Merges | 6 runs instead of 80 or more (computed) |
| Copies from peers | In `TestDamagedRunHidesNoEntryAndIsRestored`, the repair reads no entry |

The number of requests follows the set bits of the segment count, so it is not monotonic. Exactly ten times the segments have at most twice the set bits, because 10 has two.
But 32 segments are one run and 317 are six. Above 2^20 segments, each 141 days of peak load add a run, until retention deletes one.

## Cost

- The index added about 2,040 lines and removed 28, without tests and generated code.
- Its work is off the path of a commit, and each validator starts it at another phase of 5 s. A backfill on all validators raised the p99 of commits by 7% ([measurements](../measurements/history-on-s3.md)).
- If a validator's own object store hangs, a search waits 2 s before it scans. Further searches do not wait while that request is outstanding.
- All clients' lookups share one queue.

## Second pass

At full size a validator served 3.5 absent IDs per second (computed), and a search for a rare domain or action scanned the archive. These changes replace the table's choices of the largest run and of no cache.
The figures are for 8.15 million segments in virtual time, at 20 ms per request (`BenchmarkLookupRequests`). Only the last row was run; the others follow from the counts of runs and workers.

| Change, cumulative | Requests per ID | Absent IDs per second | Cost |
|---|---|---|---|
| None | 80 | 3.5 | |
| Runs of up to 2^20 segments, so 18 instead of 40 | 36 | 8 | Retention rewrites a run that is four times as large |
| 32 workers of their own, instead of 6 of the archive's | 36 | 44 | 64 idle connections instead of 16 |
| A cache of verified tails and pages, by digest | 26 | 61 | 50 MiB |

I had rejected a cache because a million tables defeat it. But more than half of the runs are small, and each lookup reads all of them. So only runs of up to 8 tables cache pages, and only those of up to 2,048 cache tails.

The cache lowers every count, and makes their ratios worse: 815, 8,150, 81,500, 815,000 and 8.15 million segments take 2, 7, 8, 12 and 26 requests, and without it 14, 20, 20, 22 and 36.
So ten times the history still does not always take at most twice the requests. A fixed number of runs would ensure that, but with three runs each entry would be rewritten about 150 times instead of 10 (computed).

Terms for the domain and the action raise the index from about 25 to 27.3 bytes per entry, measured on a million entries. A resolution matches every domain, so a lookup joins the entries without one.

## Third pass

| Change | Gain by itself | Cost |
|---|---|---|
| Runs of up to 2^21 segments | At full size 15 runs instead of 18, 20 requests instead of 26, and 80 absent IDs per second instead of 61 | The largest merge, and retention's rewrite of the oldest run, double to 1.4 TB (computed) |
| A term for each resource up to its first and its second slash | `network/*` is a lookup, however many resources it selects | 28.2 bytes per entry instead of 27.3, on a million entries |
| A replaced run leaves the cache | The cache no longer fills with the inputs of merges. Byte copies took 1 MB after 322,000 entries of a soak, and 17 MB after 217,000 of an earlier one with another load | None |
| A read-only validator loads its stored runs | An absent ID reads no shard of a backup | None. A run that ends after the backup's log is not used |

The five sizes above now take 2, 7, 8, 12 and 20 requests. The first step still exceeds a factor of two. That holds for any cache: an index that fits in it takes no request, and ten times as much takes some.
Only more requests for small logs would meet that target, so it stays missed.

## What remains

- After an upgrade all validators read the same entries. `2f+1` of them would suffice for each run.
- A prefix with very many matches in a run is scanned, unless it ends at the first or second slash. That is slow if the matches are sparse, or lie at the end of the run.
- A merge starts again after a restart.
- A lookup needs an object store, so HA2 has become cheap, but a proposal after a long clock error still waits while all object stores are down.
