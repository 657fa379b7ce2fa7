# Runs of the archive

These runs precede format version 2. The design is in [archive.md](../decisions/archive.md).

## Cost

Measured on a 32-vCPU AMD EPYC VM with ext4, while other work kept the load average between 20 and 70.
The benchmarks run the real ledger, stores and archives in one process, without consensus or signature checks.

    CGO_ENABLED=0 GOGC=400 GOMAXPROCS=10 go test ./internal/store/archive -run '^$' -bench History -benchtime 1x -timeout 0 -archive.entries 100000000

This takes half an hour and 15 GB of disk. It grows one log with 16-byte bundles and two of four validators. Their hot windows have 384 MiB, so that
deletion is in its steady state at 1 million entries; the idempotency window is 1 ms for the same reason. The cooldown has its default of an hour, which fills at 7 million.
Append CPU and heap cover the load generator, the ledger and both validators, and are means of 7 samples. A restart opens the store, restores the ledger and
replays 10,000 entries; the figure is the worst of three. Receipts are 300 random ones of deleted entries, without network delay.

| Entries | Append CPU per entry | Restart | Heap | Data directory | Objects | Cold receipt p99 |
|---|---|---|---|---|---|---|
| 1 million | 73 us | 0.37 s | 70 MiB | 343 MiB | 69 MiB | 11 ms |
| 10 million | 69 us | 0.29 s | 71 MiB | 372 MiB | 692 MiB | 14 ms |
| 40 million | 67 us | 0.37 s | 77 MiB | 446 MiB | 2,777 MiB | 20 ms |
| 80 million | 71 us | 0.27 s | 76 MiB | 418 MiB | 5,559 MiB | 23 ms |
| 100 million | 74 us | 0.31 s | 81 MiB | 533 MiB | 6,947 MiB | 22 ms |

The times follow the machine's other load, so the benchmark ends with seven rounds that alternate between a new log of 1.0 to 1.8 million entries and the long one.
The medians were 69 and 72 us per append, and 0.29 and 0.27 s per restart. It looks up no keys; [storage.md](../decisions/storage.md#microbenchmarks) has that cost in a full default window.

    GOMAXPROCS=6 go test ./internal/store/archive -run '^$' -bench 'FullCommittee|Build' -benchtime 1x -timeout 0

This has 64 validators that all vote, 40 decisions per block, 12.5 KB of compressed evidence each, and directories as object stores. Reads have empty caches and a simulated round trip of 2 ms.

| Quantity | Result |
|---|---|
| Sealed bytes per decision, all validators | 39,777: 2.91 times the evidence, plus 3,405 |
| Receipt, p50 / p99 | 14 / 27 ms; with 20 ms added to each object read, 56 / 65 ms |
| Evidence, p50 / p99 | 15 / 25 ms; with 20 ms added, 77 / 87 ms |
| 21 validators without disk and object store restore their shards of 78,832 decisions | 42 s; 120 us of CPU per decision and validator |
| Building segments (`-benchtime 8x`, three runs) | 14 to 17 us per decision and validator, outside the loop |

That log has three segments. Three years at peak load add up to three dependent header fetches to a read, less those that are cached.
At lower rates the overhead per decision is higher, because a block holds fewer decisions; see [capacity.md](../../docs/operations/capacity.md).

## On 64 machines

One run of 420 s on 64 VMs of 4 cores at commit da23f09, whose evidence was about 6% larger, with a directory as each object store. Two more VMs each ran `declog bench --config C --rate 1000 --progress 10s`.
The VMs' speeds differ by up to a factor of 2. All 840,000 proposals were decided, and no validator exceeded 428 MiB.
One object store held 331 MiB for 21 segments. That is 48.5 kB per decision over 64 validators, where `declog capacity` estimates 47.4 kB for 15.5 kB of compressed evidence.
The cluster came from `declog init --scenario FILE`, with the smallest hot window and a scrub that never rests:

```toml
[archive]
idempotency_window_ms = 120000
hot_window_bytes = 1476395008
scrub_interval_seconds = 1
```

**Commit latency.** All object stores were made unusable three times for 30 s, which stops sealing, uploads and scrubbing. Each 30 s in between therefore sealed
60 s of load. The p99 is that of a 10 s interval at the worse load generator; the first 10 s of an outage, in which a segment is still built, are left out.

| Background work | Intervals | p50 | p99, median | p99, range |
|---|---|---|---|---|
| None | 6 | 71 to 78 ms | 120 ms | 103 to 159 ms |
| Sealing, uploads and scrubbing | 11 | 73 to 84 ms | 132 ms | 114 to 152 ms |
| Also 21 validators that rebuild, from 18 s after their loss | 11 | 99 to 117 ms | 175 ms | 155 to 227 ms |

**Rejoining** under that load, in seconds from the start of the process. The decision is that of `declog submit` with the validator as its only endpoint.

| Fault | Log size | Validators at once | Ready | First decision | Idempotency window restored |
|---|---|---|---|---|---|
| Empty disk | 23,000 | 3 | 0.8 to 1.7 | 1.3 to 2.2 | 1.1 to 2.3 |
| Empty disk | 445,000 | 3 | 1.4 to 2.2 | 1.7 to 2.7 | 10 to 16 |
| Empty disk and object store | 590,000 | 21 | 1.6 to 5.0 | 2.9 to 6.6 | 11 to 22 |
| Down for 40 s | 545,000 | 8 | 1.5 to 4.7 | 2.2 to 5.7 | 4.3 to 6.8 |

The snapshot grows until the ledger's own windows are full, and the last column until the idempotency window is. With the default window of an hour, 7 processes on one
32-vCPU VM and `--workload small` at 2,000/s, three rejoins each were ready after 0.4 to 1.1 s at 30,000 entries, 0.7 to 1.0 s at 265,000 and 0.8 to 1.2 s at 1,040,000.

**Losing 21 disks and object stores** at 585,000 entries paused commits for 2.7 s. `least_redundancy` fell from 42 to 21, and briefly to 16.
The 21 rebuilt their 27 objects each in 151 to 163 s, which verifies every entry and bundle in them, and the metric returned to 42.
Then 42 of the other 43 were destroyed, so that every read needed all rebuilt validators. In 115 s, 42 runs of `declog audit --from A --to B` verified 231,432 full
certificates from all parts of the log, with 11.7 GB of evidence and no failure. They were stopped at 28% of the log.
The same steps with 64 processes on one machine and a log of 5,000 entries restored the metric in 16 s, and one `declog audit` then verified every entry and bundle from the 22 remaining validators.

## With SeaweedFS

Four processes at 100 proposals/s, with segments of 1 MiB, a hot window of 96 MiB and an idempotency window of 10 s; the second row is another run with a retention period of 5 s.

| Step | Result |
|---|---|
| Kill the server | Commits and hot reads went on for 72 s, until the windows held 84 MiB. Admission resumed within 10 s of the first seal after its restart. An audit that was interrupted and resumed with `--state` verified all 14,721 entries |
| Hold entry 0; then hold entry 1,500 instead | Nothing was deleted; then the entries below 946, where the segment with the configuration in force begins. All later ones passed an audit after every disk had been erased |
