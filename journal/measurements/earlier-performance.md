# Earlier performance figures

This was the performance page at commit 1eff97d3. The [manual](../../docs/reference/performance.md) has the current figures.

Unless stated, figures are for 64 validators under the [reference load](../../docs/reference/benchmarks.md), with simulated judges, default settings, and every certificate verified.
Below the first section, "current" is commit e945501, which did not scan evidence at the ingress, sync a safety file or hold back verdicts. Votes had no rationales then.
"Release" is commit f8f4870 and "first" is commit 01277a1, under the same load. Only the current load counts the client's hashing of the evidence toward latency.
The hosts are shared, and their speeds differ by up to a factor of 2.

## Release 0.4

64 VMs of 4 cores from `declog init`, over a software tunnel with a round trip of 2 ms. Eight VMs of 8 cores share `declog bench --config C --rate R --duration 10s --timeout 3s`.
Commit 19fc96c9 and release 0.3 ran alternately, with a new log each time, after one run that warmed the VMs' memory. Release 0.3 had the changes to the load of commits a1349a10 and b3644389, so the load is the same.
Simulated judges start as early as agents with `independent_calls = true`. By default, agents start one round later.

| | Release | p50, ms | p99, ms | Valid proposals without a commit in 3 s | CPU-ms per decision |
|---|---|---|---|---|---|
| 2,000/s | 0.3 | 280, 306, 325 | 686, 712, 689 | Below 0.1% | 35, 34, 35 |
| | 0.4 | 157, 305, 164 | 816, 1,228, 442 | Below 0.1% | 38, 36, 40 |
| 4,000/s | 0.3 | 629, 522, 606 | Timeout | 18%, 14%, 16% | 30, 29, 30 |
| | 0.4 | 668, 549, 562 | Timeout | 8%, 1%, 1% | 34, 32, 32 |
| 8,000/s, one run | 0.3 | Timeout | Timeout | 53% | 29 |
| | 0.4 | Timeout | Timeout | 65% | 39 |
| Three regions 80 ms apart, 2,000/s | 0.3, one run | Timeout | Timeout | 53% | 47 |
| | 0.4 | 777, 754, 905 | Timeout, 2,998, timeout | 2%, 1%, 7% | 33, 34, 34 |

**All targets are missed: a p99 of 140 ms, 11,000/s, and 700 ms across regions. Runs with more than 1% of timeouts do not count.**
In one region, release 0.4 sends 630 to 710 KB per decision up to 4,000/s, and release 0.3 about 550. The [journal](bottlenecks-on-separate-machines.md) has the analysis.

| `--table ROW` at 2,000/s, one run each | Commit | Longest gap | Valid commits | Growth of the p99 after 5 s |
|---|---|---|---|---|
| `zone-lost`: one of four zones with the leader, and five liars | e15fb87d | 575 ms | 99.86% | 1.3 times |
| `zone-erased`: the zone returns with empty disks | e15fb87d | 401 ms | 99.97% | 1.2 times; 1.6 at its return |
| `zone-lost-of-three` | 353def99 | 542 ms | 99.56% | **4.0 times**; the target is 2 |
| | 19fc96c9 | **8.2 s** | **52%** | **Timeout** |
| `planned-change`, with a timeout of 40 s | 19fc96c9 | 163 ms; 1.1 s at 4c5ca915 | **92%** | **Timeout** |
| `provider-hang`, with a timeout of 40 s | 4c5ca915 | 2.3 s after the recovery | **96%** | **Timeout** |

Each commit ran on other VMs. The first two ratios compare with a healthy p99 of 1.1 to 1.2 s, which makes them look better.
On one machine of 32 cores, the p50 at 20/s is 109 to 115 ms, and the best run decided 890/s at a p99 of 1.3 s. The targets are 100 ms and 1,500/s.
The [gateway's guide](../../docs/guide/gateway.md) has its figures.

## Separate machines

64 VMs of 4 cores from `declog init`, at commit e945501, over a software tunnel with a round trip of 3 ms. Eight VMs of 8 cores share `declog bench --config C --rate R --timeout 3s`.
The three versions ran alternately.

| | | p50, ms | p99, ms | p99.9, ms | CPU-ms per decision | KB sent per decision |
|---|---|---|---|---|---|---|
| 2,000/s, 15 s | Current | 91, 107, 88 | 227, 249, 225 | 267, 306, 269 | 35 | 470 |
| | Release | 90, 91, 99 | 221, 200, 202 | 285, 319, 233 | 37 | 590 |
| | First | 170, 214, 209 | 332, 449, 372 | 424, 506, 429 | 45 | 1,140 |
| 5,500/s, 12 s | Current | 273, 320, 282 | 981, 2,109, 716 | 2,030 or more | 20.5 | 455 |
| | Release | 276, 256, 277 | 769, 524, 584 | 1,190, 856, 867 | 20.8 | 570 |
| | First | 17% commit in time | | | 181 | 2,770 |

**The goals of p99 100 ms and of 16,000 decisions/s are missed, and without faults the release has the shorter tail.** Bursts of 100 or more proposals set the p99.
At about 6,400/s the VMs run out of CPU time.

| One run each, 12 to 40 s | Result | Target |
|---|---|---|
| 6,000/s; 6,500/s | p99 2.4 s; 1.1 s | 16,000/s at 1 s, missed |
| `--workload incompressible`, 4,000/s | p99 926 ms; no higher rate was tried | 8,000/s, missed |
| Five liars and eight validators down, 4,200/s | p99 815 ms. At 5,000/s a tenth time out | 70% of the healthy 5,500/s |
| `--gates`, 2,150/s | 2,043 claims/s at p99 136 ms; 37 CPU-ms per decision with its claim | |
| 128 VMs of 4 cores, 2,000/s | p99 520 ms | 200 ms, missed |
| Three regions 80 ms apart, clients in each, 2,000/s | p50 571 ms, p99 1,228 ms. Clients do not prefer a near ingress | 500 ms, missed |
| 64 VMs of 1 core, at commit 72d7126 | 500/s at p99 2.0 s. **At 1,000/s they collapse**: 134/s are decided within the timeout, and the traffic per decision doubles | 2,000/s at 500 ms, missed |

### Faults

`declog bench --config C --rate 2000 --duration 25s --table ROW,...`, one run each. The faults are emulated by the validators, and the p99 covers at most 20 s from the onset.
The release ran on other VMs. Between two sets of VMs, a p99 of about 250 ms differed by up to 75 ms.

| Row | Figure | Release | Current | Target |
|---|---|---|---|---|
| `slow-machines`; `slow-machines-leader` | p99 | 318; 370 ms | 308; 216 ms | 250 ms, the first missed |
| `followers-paused` | p99 | 1,157 ms | 196 ms | 250 ms |
| `lossy-links` | p99 | 414 ms | 262 ms | 250 ms, missed |
| `power-loss`; `disks-replaced` | p99 | 1,233; 303 ms | 336; 274 ms | 250 ms, missed |
| `leader-killed` | p99 | 429 ms | 235 ms | 300 ms |
| `leader-paused` | p99 | 905 ms | 605 ms | 500 ms, missed |
| `leader-equivocates`; `leader-delays`; `leader-censors` | p99 | 6.7; 2.0; 3.3 s | 927; 469; 834 ms | 1 s |
| `faulty-leaders` | p99 | 7.5 s | 3,007 ms | 3 s, missed |
| `slow-evidence` | p99 | 17.6 s | 1.7 s at the full rate | 2 s |
| `one-way-partition` | Longest gap; p99 | 647 ms; 11.1 s | 444 ms; 10.6 s | Gap 700 ms |
| `long-partition`, 80 s | First commit; normal p99 | 1.9 to 12.8 s; never | 270 ms; 10 s | 1 s; 15 s |
| `total-power-loss`, 50 s, `--capacity 6000` | First commit after the restart | 5.1 s | 1.7 s | 3 s |
| `overload`, 96 s, `--capacity 6000` | Goodput; normal after | 84% | 116%; 2 s | 90%; 5 s |
| | Growth of the quiet clients' p99 | 28 times | 8.5 times | 2 times, missed |
| `uneven-judges`, 10 minutes | Goodput; leader changes | 52%; 12, in 60 s | 100%; 0 | 95%; 0 |
| | p99 without judge time | | 292 ms | 300 ms |
| `uneven-agents`, 50 s, at commit 72d7126 | Goodput; p99 without judge time | | 99%; 8.5 s, from the first 30 s | 95%; 300 ms, missed |
| `lying-voters`; `followers-killed` | Judge calls per decision | 65; 56 | 35; 35 | 42 |

The largest validator had 1,964 MiB, and the collector took at most 6% of the CPU time.
[Chaos](../../docs/internals/chaos.md) runs with real, overlapping faults are in [the journal](promise-runs.md#overlapping-faults-on-64-vms).

## One machine

64 validators and the load generator share a VM with 32 vCPUs of an AMD EPYC and one disk. The versions ran alternately, three times, after one warm-up each.

```text
declog bench --validators 64 --duration 15s --timeout 5s --rate RATE
```

| Offered/s | Commit | Decided/s | Undecided after 5 s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 500 | d22e779 | 503, 505, 508 | 0 | 217, 220, 225 | 577, 478, 737 |
| | 09f4500 | 489, 499, 502 | 0 | 329, 248, 245 | 976, 635, 711 |
| 1,000 | d22e779 | 998, 1,002, 993 | 0 | 909, 393, 646 | 2,022, 865, 1,471 |
| | 09f4500 | 773, 643, 989 | 14%, 24%, 0 | 2,267, 3,215, 838 | Timeout, timeout, 2,163 |

**One machine holds 500/s with a p99 of 0.6 to 1.0 s. Unlike d22e779, it no longer holds 1,000/s reliably. The targets of 2,000/s and 9 CPU-ms are missed.**
The two runs that fell behind, and two of d22e779, waited 24 to 52 s in total for the host's CPUs; the others waited at most 2 s. In the warm-ups at 1,000/s, d22e779 decided 906/s and 09f4500 446/s.
The runs take 17% more CPU time than with d22e779. One cause is that the generator and the ingress [scan each bundle for secrets](../bugs/secret-scan.md#scans-lower-one-machine-capacity).
That costs the client and the ingress about 1 CPU-ms each for 50 KB, and up to 5 for some audit records.

| Case at e945501, one run each | Result | Target |
|---|---|---|
| Idle, `declog dev --validators 64`, three intervals of 5 s | 0.60, 0.64, 0.64 cores | 0.5, missed |
| `--rate 100` | 72.7 CPU-ms per decision, so 7.2 cores; p50 313 ms, p99 380 ms | 5 cores, missed |
| `--workload incompressible --rate 700` | 693/s, p50 234 ms, p99 614 ms, 32.6 CPU-ms | |
| The same at 900, the highest rate tried | 903/s, p50 439 ms, p99 980 ms, 28.7 CPU-ms | |
| Full hot window: `go test ./internal/store/storage -run NONE -bench FullIndex -benchtime 1x` | Looking up an absent key takes 8.6 us with seven partitions and 1.5 us with one. Writes are no slower. Computed for nine lookups: 0.06 CPU-ms, or 0.3%, more per decision | Within 5% |
| `declog bench --validators 16 --table judge-overload`, seven runs on a busy machine, shortly before commit 7a43baeb | Goodput 94% or more. Two fail the gate, and their latency does not return to normal | 90%; normal after 5 s, missed |

## One machine with claims

The same hardware and method, with each commit claimed as a gate does:

```text
declog bench --validators 64 --rate 300 --duration 20s --timeout 30s --gates
```

| Release | p50, ms | p99, ms | p99 of a claim, ms | Claims denied | CPU-ms per decision | Largest validator, MB |
|---|---|---|---|---|---|---|
| 0.3 | 264, 259, 259 | 690, 483, 574 | 302, 266, 263 | 0 of 17,089 | 54.2, 50.3, 50.6 | 373, 354, 364 |
| 0.4 at ef9b05d7 | 390, 384, 389 | 568, 521, 560 | 256, 254, 273 | 0 of 17,125 | 57.8, 54.5, 55.4 | 416, 407, 391 |

The judges are instant, so the median includes the two rounds for which that commit held back a verdict.

## One hour

Eight validators of `declog dev` at e945501 and the generator shared a VM of 8 cores. The hot window held about 2 minutes and the retention was 4, so eviction, sealing and pruning ran throughout.

```text
declog bench --config C --rate 700 --duration 3600s --readers 10 --followers 2 --gates
```

All 2,520,000 proposals were decided and every commit was claimed, without an error, a harmful commit or a leader change. No higher rate was tried.

| Minutes | p50, ms | p99, ms | CPU-ms per entry | Resident memory per validator, MiB |
|---|---|---|---|---|
| 6 to 10 | 98 to 100 | 222 to 291 | 2.8 to 3.0 | 744 to 776 |
| 46 to 50 | 99 to 101 | 242 to 314 | 2.9 to 3.2 | 966 to 992 |
| 55 to 59 | 103 to 115 | 365 to 640 | 3.3 to 3.7 | 1,010 to 1,057 |

**Memory grew by about 6 MiB a minute, and the last minutes were slower.** The ledger keeps 15 bytes per claimed commit for `execution_window_ms`, and the heap may reach five times its live size.
That explains 3 MiB a minute for the first hour. In heap profiles of a shorter run, the other growth was in caches and client connections. The cause of the slowdown is unknown.

## Commands

```text
go test ./integration -run NONE -bench Operations -benchtime 7x -timeout 20m
```

64 validators at e945501 on the same VM, with `BenchmarkFullIndex` running beside the first part. Each cell has the median and the worst of seven calls, in ms.
The CLI's times include the start of its process. The Go client keeps its connections. HTTP is JSON to one validator, without verification by the caller.

| Operation | Input | CLI | Go | HTTP |
|---|---|---|---|---|
| `submit` | 1 KB | 376 / 444 | 306 / 318 | 307 / 377 |
| | 16 MiB | 772 / 922 | 544 / 641 | 755 / 1,003 |
| | Plan of 500 changes | 655 / 727 | 303 / 318 | 512 / 697 |
| `gate` | 1 KB | 276 / 305 | 200 / 206 | 197 / 200 |
| | 16 MiB | 280 / 287 | 199 / 315 | 197 / 299 |
| | Plan | 308 / 322 | 63 / 79 | 77 / 103 |
| `verify` | 1 KB | 46 / 59 | 1.3 / 1.7 | 1.7 / 2.4 |
| | 16 MiB | 114 / 123 | 1.4 / 1.8 | 1.8 / 4.8 |
| | Plan | 250 / 269 | 48 / 64 | 158 / 198 |
| `log` | 10 entries | 85 / 129 | 5.4 / 8.7 | 0.8 / 1.6 |
| | 100,000 entries | 697 / 840 | 327 / 348 | 889 / 917 |
| `search` | 10 entries | 75 / 92 | 3.2 / 4.9 | 1.3 / 1.7 |
| | 100,000 entries | 251 / 282 | 179 / 192 | 130 / 151 |

## Release 0.4 beside release 0.3

The figures are for 64 validators under the [reference load](../../docs/reference/benchmarks.md), with simulated judges, default settings, and every certificate verified.
Each validator has a VM of 4 cores, and a software tunnel with a round trip of 2 ms connects them. Eight VMs of 8 cores share this command:

```text
declog bench --config C --rate R --duration 10s --timeout 3s
```

The hosts are shared, and their speeds differ by up to a factor of 2, so only the ratios between releases carry over to other hardware.
Release 0.3 was given the same rationales as 0.4. Release 0.4 calls no judge for the 2.5% of the proposals that miss an obligation, and gives them shorter rationales.
Simulated judges start as early as agents with `independent_calls = true`. By default, agents start two rounds later.
These runs precede two waits of release 0.5: a verdict now waits for [finality](../bugs/l26-uncounted-draw.md), and a vote for [its rationale](../bugs/p1-vote-precedes-its-rationale.md). Those pages have their cost.

The releases ran alternately, three times, with a new log each time. A run with more than 1% of timeouts does not count.

| Offered | Release | p50, ms | p99, ms | Valid proposals without a commit in 3 s | Decided per second | CPU-ms per decision |
|---|---|---|---|---|---|---|
| 2,000/s | 0.3 | 300, 337, 339 | 640, 664, 687 | Below 0.1% | All | 34, 34, 34 |
| | 0.4 | 185, 227, 206 | 539, 477, 576 | Below 0.1% | All | 40, 38, 40 |
| 4,000/s | 0.3 | 576, 549, 504 | Timeout | 30%, 19%, 13% | 2,503, 2,817, 3,314 | 31, 29, 27 |
| | 0.4 | 614, 772, 868 | Timeout | 5%, 9%, 12% | 3,004, 3,004, 2,860 | 34, 34, 35 |
| 8,000/s | 0.3 | Timeout | Timeout | 59%, 55%, 54% | 2,731, 2,875, 2,927 | 31, 30, 29 |
| | 0.4 | Timeout | Timeout | 81%, 78%, 73% | **1,291, 1,483, 1,736** | 48, 47, 44 |

**At over twice its capacity, release 0.4 decided only half as many proposals within 3 s as release 0.3** ([P14](../../docs/reference/performance.md#known-delays)). At 2,000/s, both send about 530 KB per decision.

Across three regions 80 ms apart, two runs at 2,000/s had a p50 of 611 and 592 ms and a p99 of 1,031 and 789 ms, without a timeout.
They used faster VMs and an earlier admission window. The [journal](separate-machines-final-0.4.md) has the commits and all other runs.

### Faults of release 0.4

Each row is one run of `--table ROW` at 2,000/s, for 30 to 60 s. The validators emulate the faults.

| Row | Longest gap; the target is 2 s | Valid commits; the target is 99% | Growth of the p99 after 5 s; the target is 2 |
|---|---|---|---|
| `zone-lost`: one of four zones with the leader, and five liars | 576 ms | **98.7%** | 1.4 times |
| `zone-erased`: the zone returns with empty disks | 251 ms | 99.9% | 1.7 times; 1.2 at its return |
| `zone-lost-of-three` | 787 ms | **92.8%** | **Timeout** |
| `provider-hang` for 20 s, with a timeout of 40 s | 2.2 s after the recovery; the target is 10 s | **67%** | **Timeout** |

The other rows of the fault table were last run [before release 0.3](#faults).
