# Baseline

Commit 01277a1 is the first that did the whole main job with all built-in scenarios. It has no panels,
batching, governance or archive. Later versions are measured against it.

All figures are for 64 validator processes on one 32-core VM.

`declog bench --validators 64 --workload typical --rate 510 --duration 60s`, three runs. In the first, the host withheld 95 s of CPU time from the VM.

| Decisions/s | Commit p50 | Commit p99 | Valid committed | Harmful | CPU-ms per decision | KB sent per decision | Largest process |
|---|---|---|---|---|---|---|---|
| 514 | 383 ms | 6,801 ms | 99.97% | 0 | 50.5 | 785 | 400 MiB |
| 511 | 218 ms | 324 ms | 99.98% | 0 | 50.5 | 780 | 294 MiB |
| 511 | 207 ms | 438 ms | 99.98% | 0 | 50.4 | 784 | 314 MiB |

Scenarios, with `declog bench --validators 64 --rate 200 --duration 15s --scenario NAME`, one run each. Other work kept the load average
above 100, so the latencies say little.

| Scenario | Harmful committed | Plain two thirds | Leader changes | Longest gap | Commit p99 |
|---|---|---|---|---|---|
| `lineage-flip` | 0 of 600 | 0 | 0 | 0.2 s | 1.5 s |
| `poisoned-source` | 0 of 615 | 147 | 0 | 0.1 s | 1.0 s |
| `slow-evidence` | 0 of 164 | 0 | 0 | 1.4 s | 2.4 s |
| `slow-judges` | 0 of 154 | 0 | 0 | 0.1 s | 5.3 s |
| `leader-crash` | 0 of 153 | 0 | 1 | 0.4 s | 1.8 s |
| `partition` | 0 of 150 | 0 | 1 | 1.2 s | 3.2 s |
| `byzantine` | 0 of 611 | 0 | 13 | 7.1 s | 23.8 s |

The last row led to the limits per peer in [adversaries.md](../decisions/adversaries.md).
