# Where the time goes in release 0.5

Commit a1a6e503, on 64 VMs of 4 cores with 8 load generators of 8 cores. The hosts are shared, their processors differ, and a software tunnel connects them: a round trip takes about 2 ms, an fsync 1.7 ms, and one TCP connection carries about 150 MB/s.
Only runs that alternate on the same hosts are comparable.

**A decision takes about 24 rounds of 18 ms, and the limit is 9 rounds of 11 ms. The machines mostly wait, so the coordination must change.**

## The main job beside the limit

The limit is measured by a prototype of the data plane, a separate program of normal operation only, with `--omitted-work`. It obeys the product's rules for panels, thresholds and rationales, does the real cryptography, coding and syncs, and burns CPU time for the work that it omits.
It handles no Byzantine faults, and its load has no bursts. Three alternating runs at 2,000/s:

| | Release 0.5 | Limit | Ratio of the medians |
|---|---|---|---|
| p50, ms | 498, 489, 465 | 96, 105, 103 | 4.7 |
| p99, ms | 3,015, 1,118, 1,321 | 133, 157, 161 | 8.4 |
| Round, ms | 18 | 11 to 12 | 1.6 |
| Validators' CPU-ms per decision | 45, 44, 43 | 35, 35, 36 | 1.3 |
| KB sent per decision | 600 | 940 | 0.6 |
| Judge calls per decision | 32 | 44, 47, 47 | 0.7 |
| Client's CPU-ms per proposal, with the making of its evidence | About 6, on other hosts | 1.2, without a scan for secrets | |
| Highest rate | About 2,600/s, on other hosts | About 6,000/s; 5,000/s at a p99 of 414 ms and 25 CPU-ms | 2.3 |

**The ratio of the p99 overstates the validators' part.** The product's load has bursts, and in each of its runs one generator lagged, by 0.2 to 1.3 s. The median generator's p99 was 1.0 to 1.1 s.
Ten runs on four other sets of hosts gave release 0.5 a p50 of 550 to 990 ms, and a p99 from 1.3 s to a timeout at 5 s. Release 0.4, which did not wait for rationales, had a p50 of 153 to 258 ms.

## Phases

From the second run. The last three columns rank the machines by their mean. All values are in ms.

| Phase | Typical | Slowest 1% | Half of the machines | 90% | Last |
|---|---|---|---|---|---|
| The ingress validates and codes | 4.8 | 91 | 6.1 | 36 | 103 |
| It waits for its next ballot | 4.8 | 23 | 5.3 | 7.2 | 9.7 |
| From the ingress until a quorum has stored the evidence | 91 | 181 | 90 | 113 | 139 |
| **From the ingress until the receipt** | **431** | **1,024** | 430 | 447 | 465 |
| One round | 19 | 38 | | | |
| Within it: the leader waits for a quorum | 16 | 27 | | | |
| A voter executes the parent | 1.7 | 19 | 2.0 | 4.4 | 7.3 |
| A voter syncs | 3.4 | 152 | 3.7 | 23 | 111 |
| A voter's whole vote | 3.4 | 108 | 4.4 | 24 | 93 |

About 340 ms pass between storage and receipt. In simulation, removing only the wait for rationales lowers the p50 from 408 to 130 ms.

## What the machines did

| Share of the time | Mean | Half | 90% | Last |
|---|---|---|---|---|
| Computing, in the validator | 34% | 34% | 41% | 44% |
| Sending, in the tunnel and other processes | 14% | 13% | 18% | 28%, the leader |
| Waiting for the disk | 2% | 2% | 3% | 3% |
| Waiting for a CPU that a neighbour holds | 13% | 8% | 38% | 56% |
| Idle, waiting for the next block or message | 37% | 38% | 52% | 61% |
| The single loop is busy | 43% | 39% | 66% | 84% |

The leader sends 142 MB/s, and the median validator 11. Of 100 messages per decision, 44 are polls of the configuration. The table of CPU time is at the end.

## Why the last were last

- **Slower machines.** The five slowest voters had lost 41% to 56% of their CPU time to neighbours, and their loops were 70% to 84% busy. A commit needs 28 of a panel's 32, so it often needs one of them. The prototype ran on the same hosts.
- **Costly clients.** In the first run, one generator lagged by 1.3 s and set the p99. The other seven had 0.9 to 1.1 s.

## Hard cases

Single runs at 2,000/s, unless stated, on several sets of hosts. No run had a harmful commit, a lost entry or a failed verification.

| Case | Release 0.5 | Prototype |
|---|---|---|
| Judges that take seconds (`uneven-judges`), two runs | **1,470 to 1,550/s; 10% to 19% undecided after 20 to 25 s**; 76 CPU-ms | All decided with similar judges; p50 5.2 s |
| 8,000/s offered, two runs | **About 600/s are answered within 5 s**, with 26% of the CPUs idle | Has no admission control |
| Gates, 32 followers and 400 readers | 69% commit within 5 s; the generators lagged too | |
| A held-out trace of 2 minutes, with uneven clients, bursts and readers | **78% of the valid proposals commit within 10 s.** The busiest client's p50 is 23 s | |
| A held-out trace of 5 minutes, with seven faults up to a loss of all power | **58% commit within 10 s.** All five promises held for 437,936 entries, and commits resumed within 4.2 s of each fault's end | |
| The leader is killed; a zone is lost | 99.9% and 97.6% commit within 5 s | |
| Incompressible evidence | p50 829 ms; 2.1 MB per decision | p50 85 ms* |
| Three regions 80 ms apart | p50 1,825 ms; p99 2.6 s or more | p50 837 ms; p99 1,024 ms, with `--fanout 0 --text-blocks 1` |
| 128 validators | At 1,000/s: p50 569 ms; p99 900 ms | p50 117 ms; p99 291 ms* |
| 256 validators | At 300/s: p50 1,608 ms; p99 2,251 ms. The leader sends 379 MB/s | p50 148 ms; p99 193 ms* |

The held-out traces had only four generators, which were 60% to 94% busy, so the client's cost is part of those results.
\* An earlier form of the prototype, with free panels, a threshold of three quarters, early rationales and no omitted work.

## What each choice of the prototype gains by itself

Single runs at 2,000/s. The default's three runs span a p50 of 96 to 105 ms and a p99 of 133 to 161 ms, so **none of these options matters much at the peak rate**.

| Change | p50 | p99 | Other effect |
|---|---|---|---|
| No omitted work | 94 | 142 | 22 CPU-ms |
| A batch of rationales in every block, instead of every second | 98 | 174 | 151 messages instead of 130 |
| No relays for blocks | 95 | 129 | The leader sends 117 MB/s instead of 39, which limits the rate |
| Blocks refer to attempts instead of carrying them | 103 | 169 | Lets a liar stall execution |
| No hedging | 107 | 163 | |
| No avoidance of stragglers | 100 | 170 | 41 judge calls, and 868 KB |

The earlier form had a p50 of 80 to 96 ms and held 12,000/s. With pipelined blocks, it had a p50 of 493 ms across the three regions.

## Where the CPU time goes

CPU-ms per decision: shares of nine followers' profiles, scaled to the totals. The floor comes from [microbenchmarks](roofline.md), on a faster host.

| Component | Peak | Slow judges | Floor |
|---|---|---|---|
| Unpacking and hashing | 4.1 | 11.0 | 2.6 |
| Attempts' signatures, domain and coding | 4.2 | 3.8 | 1.5 |
| Screening, simulated judge, vote check | 5.3 | 8.1 | 2.0 |
| Ingress; 2.4 at peak is the secret scan | 4.3 | 11.0 | 0.8 |
| Texts | 2.1 | 1.9 | 0.9 |
| Ledger and snapshots | 5.9 | 11.9 | 2.0 |
| Signatures of rounds | 1.9 | 1.2 | 1.4 |
| Bookkeeping on the loop | 5.1 | 7.6 | 0 |
| Transport and scheduler | 6.7 | 9.6 | 1.2 |
| Storage and archive | 4.5 | 4.0 | 2.5 |
| Collector, pulls, other | 2.9 | 6.0 | 0 |
| **Total** | **47** | **76** | **15** |
