# The throughput roofline

## Problem

CPU time limits the rate. The goals were 9 CPU-ms per decision on one machine and 16,000 decisions/s on 64 VMs. This entry computes what the protocol allows with the present libraries.

## Method

The cost of a decision with 64 validators and typical bundles is the sum of count times unit cost. Unit costs are measured with `go test PACKAGE -run NONE -bench NAME -cpu 1`
at commit e945501, on a VM with 32 vCPUs of an AMD EPYC. `ReceiveFloor` and `Encode` no longer exist, so they ran on f8f4870 with the reference load added.
The last column is computed from the median of the runs.

The VM was new, and also ran `BenchmarkFullIndex` and 16 lightly loaded validators. Runs differ by up to 60%, and several unit costs are 1.5 to 1.7 times
[those of format version 1](measurements-of-version-1.md). **The floor is therefore probably too high, and the distance too small.**
On the other hand, the table omits attestation signatures, manifests and the messages of a round.

## Unit costs

| Work per decision | Count | Unit cost in each run, us | Benchmark | CPU-ms |
|---|---|---|---|---|
| Decompress the bundle, SHA-256 of its items | 32 readers | 82, 70, 90 | `ReceiveFloor`, with the cache | 2.6 |
| Simulated judge and justification check | 32 | 64, 48, 64 | `DecideAndCheckVote` | 2.0 |
| The client's signature, in batches of 16 | 32 | 24, 26, 27 | `Verify` | 0.8 |
| Code the bundle again | 8 checkers | 71, 76, 80 | `Coder/derive/14000` | 0.6 |
| Verify a shard | 64 | 1.9, 1.9, 2.0 | `Coder/verify/14000` | 0.1 |
| Compress and code at the ingress | 1 | 590, 397, 582 | `Encode` | 0.6 |
| The API call | One of two ends | 462 | `Submit` | 0.2 |
| TLS and kernel copies, per 15 KB | 460 KB | 38, 28, 43 | `Transfer` | 1.2 |
| Ledger, without signatures | 64 | 30, 31, 35 | `SteadyLoad` | 2.0 |
| **Required, without rounds** | | | | **10.1** |
| 64 x 64 signatures per round, with about 73 decisions per round at 1,300/s | 56 | 24, 25, 24 | `Verify` | 1.4 |
| **Required** | | | | **11.5** |
| Storage, as implemented | 64 | 24, 25, 22 | `Decision` | 1.5 |
| Archive, as implemented | 64 | 15, 16, 19 | `Build` | 1.0 |
| **Sum of the microbenchmarks** | | | | **14.0** |

`BenchmarkDissemination/typical/batch=2` runs the real evidence services of 64 validators, without TLS, storage or judges. It took 7.0, 7.6 and 7.9 CPU-ms per bundle, where the matching rows have 4.7.

## Distance

| | Measured | Computed limit | Distance |
|---|---|---|---|
| One machine, CPU-ms at 1,300/s | 20.7, 20.5, 20.3 | 11.5 | 1.8 times |
| One machine, decisions/s | About 1,300 | 2,800, without the load generator | 2.1 times |
| 64 VMs of 4 cores, CPU-ms at saturation | About 20 | 10.5, assuming 25 rounds/s | 1.9 times |
| The same, decisions/s against the CPUs | About 6,400 | 20,700, on the 3.4 cores per VM that the network tunnel leaves | 3.2 times |
| The same, against the leader's link | About 6,400 | 13,000, at [23 KB per decision and 300 MB/s](../decisions/block-dissemination.md) | 2.0 times |

On the VMs, validators use 2.2 of those 3.4 cores at saturation, so the distance in rate exceeds that in CPU time.

With these unit costs, 9 CPU-ms is below the floor, and 16,000/s exceeds the leader's link. No row is more than a quarter of the required work, so no single faster library closes the gap.
