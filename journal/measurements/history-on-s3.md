# History on an S3 server, and an index of a billion entries

All clusters are real processes on one AMD EPYC machine. Their object store is SeaweedFS 4.18 behind a proxy that counts each request and delays it by 20 ms.

## A billion entries

    go test ./internal/store/archive/index -run '^$' -bench 'Index$' -benchtime 1x -timeout 0 -index.segments 16261119 -index.segment-entries 62 -index.workers 32

The build of 1,008,189,316 synthetic entries took 9.5 minutes on 32 cores, before the index had the domain and the action. It gave 29 runs, 4,928 tables and **25.5 bytes per entry**.
Parallel indexers built the large runs. One more loaded them and built the last 8,191 segments, with at most 110 MiB of live heap. The manifests of three years take 74 MiB, and the cache 50 MiB.

| Lookup, in virtual time | Requests, p50 / maximum | Time, p50 / p99 |
|---|---|---|
| Absent ID | 16 / 58 | 27 / 53 ms |
| ID | 16 / 17 | 26 / 34 ms |
| Idempotency key | 16 / 39 | 26 / 51 ms |
| Resource, first six runs | 6 / 13 | 22 / 61 ms |

A time limit ended the run before the results for prefixes and clients.

## Lookups

Four validators on three shared cores had segments of 32 KiB, and were restarted before each column. Requests are those of all validators for tables of the index.

| Command | 900 entries | 8,879 entries | Slowest command |
|---|---|---|---|
| First `get` of an absent ID | 16 | 20 | 0.41 s |
| Mean of the next 50 | 1.1 | 0.7 | 0.51 s |
| Mean of 50 existing IDs | 0 | 0.04, and 7.4 reads of shards for the archived entry | 0.42 s |
| Mean of 30 absent resources | 0 | 0 | 0.31 s |

Such an index fits in the cache. The [decision](../decisions/search-index.md#second-pass) has the counts at full size.
Searches by domain, action, action prefix, resource prefix, and client with domain returned the same 92 to 3,004 entries as a filter of `declog log`.

## Rebuild, and its effect on commits

Four validators had segments of 4 MiB. The rebuilding one had four cores, of which it decodes on one. Its peers had four each, or one each with release 0.3. Both versions ran at the same time on disjoint cores.

| Idle cluster | Bytes | Seconds | MB/s |
|---|---|---|---|
| Release 0.3 | 66 MB | 6.97, 6.30, 6.50 | 9.5 to 10.5 |
| This version | 560 MB | 5.25, 4.95, 4.81 | 107 to 117 |

That is **11 times** as fast. With all processes on three shared cores and about 60 MB each, it was 6 to 9 times. A quarter of the rebuilding validator's CPU time is SHA-256, and a tenth the upload's MD5.

Under 500 typical proposals/s, one validator's shards and then all validators' indexes were deleted, four times in turn. A proposal counts by its scheduled time.

| During | Proposals | p50 | p99 | p99 of each period |
|---|---|---|---|---|
| Neither | 31,949 | 102 ms | 212 ms | 211, 216, 184 |
| A rebuild | 7,116 | 104 ms | 259 ms (+22%) | 197, 259, 268, 191 |
| A backfill | 17,888 | 103 ms | 227 ms (+7%) | 221, 191, 243, 181 |

The load has bursts, so a period's p99 also depends on the bursts in it. A [later comparison](../decisions/rebuild-priority.md) has equal bursts and higher rates.

## Replacing a lineage, export and audit

16 validators (`f` = 1) decided 8 proposals/s. `export --follow` was killed five times, and one validator once.

- Both validators of a lineage were replaced on their predecessors' buckets, in which a false watermark and a false loss marker had been planted. That took 31 s, of which three stopped validators blocked the change for 15 s and the command named them. The objects were verified 4 s later, and no loss was reported.
- Five other validators were killed and their stores deleted. `audit` verified all 1,201 entries.
- The followed export had the same rows in all three tables as a new one, and the same outcomes as the audit. The manual's five queries ran in DuckDB.
- `recount` for two lineages, a departed and a new validator, and the drafts of a redaction of over 1,000 entries, were equal with and without `--export`.
- A truncated Parquet file is an error for `recount`, which names it. `export` checks only the last part, so it exits 0.

On four validators and three shared cores, with 7,083 small archived entries, `audit` did 1,480 to 1,990 entries/s and `export` 2,260 to 2,590.
A page of the log now fetches 12 stripes at once. `log` fell from 0.93, 0.95 and 0.96 s to 0.75, 0.84 and 0.78 s. `audit` and `export` were bound by the CPUs, and did not change.

With four cores for each of four validators and for the client, `audit` verified about 24,000 typical entries at **2,367 to 4,296 entries/s** in 17 runs of `BenchmarkHistory`, including its start.
The three runs below 3,900 were each the first on a new machine. The log was idle, and the hot windows still had its entries and blocks.

## Candidates in an export of 100 million entries

    go test ./internal/operator/export -run '^$' -bench Candidates -benchtime 3x -export.entries 100000000 -export.items 1

On three shared cores, `recount` took 55 s, or 97 CPU-seconds, of which 71% read rows. `redact` took 0.4 s. Typical entries have 22 items, for which 10 million took 0.19 s earlier. The files were in the page cache.

## Soak

Four validators ran for 42 minutes, with a retention of 7 minutes, an execution window of 3 and a hot window of 32 MB. The load was 20 proposals/s, each with a claim. In the last 10 minutes a second generator overloaded the three cores.

**Memory was not flat.** The least heap of each 3 minutes rose from 26 to 49 MiB in 28 minutes, and the resident size from about 185 to 310 MiB.

| Live heap of one validator | About 75,000 entries | 217,000 entries | Bound in the code |
|---|---|---|---|
| Total | 53 MB | 92 MB | |
| The ledger's tables of conflict keys | 17 MB | 34 MB | 34 MB of journals, and pages for the keys in the window |
| Byte copies, mostly the index's cache | 6 MB | 17 MB | 50 MiB |

These two explain 28 of the 39 MB. They are bounded by counts and not by time, so a soak that only outlasts the windows does not fill them. The run ended before a plateau, and so does not exclude a leak.

### A soak of a million entries

Four validators with local object stores decided 180 small proposals/s for 48 minutes, and each commit was claimed. The retention was 5 minutes, the execution window 2, and the hot window 128 MiB.
A configuration was installed every 3 minutes, because retention keeps the entry of the one in force and all later ones. A first attempt without that deleted nothing.

| Minutes | 2–8 | 9–14 | 15–21 | 22–28 | 29–34 | 35–41 | 42–48 |
|---|---|---|---|---|---|---|---|
| Least live heap, mean of the validators, MiB | 48 | 86 | 99 | 110 | 112 | 114 | 117 |
| Mean resident size, MiB | 208 | 282 | 304 | 351 | 350 | 349 | 359 |

After 22 minutes the journals and caches were full. **The heap then still grew by 0.33 MiB per minute.** The pages of the ledger's record of applied changes grew by 4.8 MiB in 19 of those minutes, which is about three quarters of that.
They take 18 bytes per key for 72 hours, up to 8.4 million keys. No parameter shortens that window, so this soak did not outlast it.

A build with a limit of 131,072 keys and journals of an eighth reached no plateau in 23 minutes either: its pages reached 8 MiB. Above the limit, each rewrite of a shard advances the forgotten time by only 1/256 of its age, which begins at 72 hours.
By computation, a new log at peak load thus exceeds the real limit by about 2.2 million keys before it forgets any.
