# Measurements of the search index

All runs shared two cores of an AMD EPYC with each other, so the times are high.

## A real cluster

Four validator processes used segments of 32 KiB, and a directory-backed server with the S3 API that delayed each request by 20 ms and counted it. The load was `bench --workload small`.
The cluster was restarted on the same data alternately with the index and with a build that never loads it, three times each. Each cell gives the range of the three runs.
Requests are GETs of shards and tables by all validators, with a few of the background probe. Times are those of the whole command.

| Command | Scan, 31 or 32 segments | Index, 31 segments (one run of the command) | Index, 32 segments | Scan, about 317 segments | Index, about 317 segments |
|---|---|---|---|---|---|
| `get`, absent ID | 200–252 | 20 | 4 | 2,500–2,564 in 1.9–2.1 s | 20–24 in 0.31–0.33 s |
| `search`, absent resource | 120–190 | 20 | 4 | 2,519–2,576 in 1.8–1.9 s | 24–26 in 0.15–0.17 s |
| `search`, absent prefix | 308–322 | 20 | 4–5 | 4,627–4,842 in 3.0–3.1 s | 24 in 0.14–0.17 s |
| `search`, first match of a resource | 168–260 | 20 | 4 | 776–840 in 0.63–0.68 s | 20–28 in 0.16–0.22 s |
| `search`, one client | 120–128 | 20 | 4–7 | 2,512–2,888 in 1.9–2.4 s | 24 in 0.16–0.17 s |
| `submit` without an attestation | 233–246 | 40 | 8–12 | 1,747–1,823 in 1.5–1.6 s | 40–48 in 0.19–0.21 s |

From 31 segments, ten times the history took 1.2 times the requests. From 32, which is the best case, it took 6 times as many.
Every search printed the same bytes with and without the index, also a prefix with 312 results and an outcome with 219.
The validators' disks still had most matching entries, so these counts omit most reads of a result from the archive.

## Synthetic entries

`BenchmarkIndex` runs the real indexer. A lookup is one step of a search, without the reads of its candidates. A step covers all runs for an ID or a key, and six runs otherwise.
Its time is simulated at 20 ms per request, plus the real CPU time. There are 500 lookups of each kind, and each that covers its entry must find it.

    go test ./internal/store/archive/index -run '^$' -bench Index -benchtime 1x -timeout 0 -index.segments 8150000 -index.segment-entries 1 -index.in-memory

8.15 million segments of one entry gave 40 runs, which were loaded 1 s after a restart, without the reads of the catalog.

| Lookup | Requests, p50 / maximum | Time, p50 / p99 |
|---|---|---|
| Absent ID | 80 / 81 | 286 / 292 ms |
| ID | 80 / 81 | 286 / 294 ms |
| Idempotency key | 80 / 81 | 285 / 290 ms |
| Resource | 12 / 13 | 41 / 62 ms |
| Prefix | 12 / 12 | 42 / 57 ms |
| Client | 12 / 18 | 41 / 62 ms |
| Resource and client | 14 / 30 | 81 / 104 ms |

With only `-index.segments 4301`, the index has 100 million entries, of which 45% have a resource of their own. Its build took 16.5 minutes and wrote 3.1 times its size.
It has 6 runs and 490 tables, and takes **25.0 bytes per entry**. The live heap grew by at most **49 MiB**. A billion entries, and the lookups with a cache, are in [a later measurement](history-on-s3.md).

| Lookup | Requests, p50 / maximum | Time, p50 / p99 |
|---|---|---|
| Absent ID, ID or idempotency key | 12 / 12 | 41 / 44 ms |
| Resource or client | 12 / 13 | 42 / 63 ms |
| Prefix; 80 of 500 had so many matches that they were left to the scan | 12 / 16 | 43 / 129 ms |
| Resource and client | 24 / 38 | 104 / 226 ms |

`BenchmarkManifestMemory` decodes the manifests of a million tables, which three years of peak load have. They take 66 MiB.
