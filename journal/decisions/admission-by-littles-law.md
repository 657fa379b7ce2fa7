# Admission by Little's law

[architecture.md](../../docs/internals/architecture.md#overload) describes the result. It replaces the window of [admission until the decision](admission-until-the-decision.md), and keeps its permits, ranks and credits.

## Problems

The per-second samples of the earlier runs on 64 VMs showed three causes.

| Case | Symptom | Cause |
|---|---|---|
| Three regions, from idle to 2,000/s | A p99 of 1,629 ms, and refusals after 3 s | New connections made the first second's decisions take 1.4 s instead of 0.85 s. The window tolerated 400 ms at any distance, took that for a queue, and shrank |
| 12,000/s | A receipt took 1.3 s, with rounds of 105 ms. At 4,000/s it took 0.4 s for nearly the same rate | An idle cluster counted no active ingress, so each of 64 started 64 to 80 permits. Their delay became the base delay |
| The same | Refusals had a p99 of 2.3 s | The queue took 512 permits before an overload began, and better ranks passed them for 5 s. A lookup waited for the validator's loop, eight at a time |
| A burst of 60 clients | The steady clients' p99 rose five times | The cluster started 230 permits, and stays fast with 90 |

**The generators were not the cause.** They used 3 to 5 of their 8 cores. In one run a single generator lagged by 1.5 s, and had half of the late answers. In the next none lagged by over 0.25 s, and 8,333 calls were still late.
Of their CPU time, 32% went to scans for secrets, 17% to uploads, 11% to generating the load, and 4% each to lookups and handshakes.

## Decision

1. **The window is the cost of the permits that ended within a target delay.** It grows or shrinks by the ratio of that target to the delay. That replaces two states and five gains.
2. **The target follows the distance, and the client's class.** A surge beside steady clients, or any client beside a priority group, has a shorter one.
3. **The blocks give the number of active ingresses and an idle ingress's usual delay.** The credits were a second late with the first, and lacked the second unless over `2f` ingresses were active.
4. **The surplus of the queue is refused at once**, and so is a permit that later ones have overtaken by 1 s.
5. **A refused client asks before it scans.** The request names no proposal and avoids the loop. One refusal answers the client's other new proposals for 250 ms, and `bench` counts each as refused.

## Results

### 64 VMs of 4 cores

One run each, on different hosts, and with other changes in between. "After" has points 1, 2, 4 and 5, and the count of ingresses. The gains of the window and of the client were not measured apart.

| | Before | After | Target |
|---|---|---|---|
| 12,000/s: answered per second within 2 s | 3,573 | 4,210 | 90% of the highest rate. 4,000/s held, and 5,000/s gave 4,508 |
| Refusals: p50; p99, ms | 272; 2,315 | 5; 1,059 | Prompt |
| Calls with neither within 2 s | 8,333 of 120,000 | **1,071** of 156,000 | None |
| Receipt at the ingress: p50, ms | 1,448 | 724 | |
| Regions: p50; p99, ms | 846; 1,629 | 880; 1,282 | A p99 of 1,331 |
| Regions: refusals | 155 | 0 | |
| Slow judges with readers: refusals | 63,654 | 58 | |

Across regions a permit waited 0.015 ms on average. The first four seconds, which the table leaves out, still took up to 3.3 s, beside two resignations of the leader.
The last row is probably due to a leak that was fixed at the same time (V6-210), because the free heap sets the credits. The main job had no refusal.
The late calls at 12,000/s are probably those of ingresses that lost half of their CPU time, whose preparation alone took 0.8 s.

### One machine

16 validators on 6 cores. The hosts took up to a third of the CPU time, so the controls vary as much as the results, and the tables have both.

| `burst_of_many_clients.py`: the steady clients' p99 before and during the burst, ms | 60 clients | One client |
|---|---|---|
| Before, on a quiet host | 155, 796 | 140, 888 |
| The new window | 241, 533 | 310, 1,238 |
| And the client's question, with smaller bursts | 232, 615 | 1,998, 1,448 |
| A new client is no longer steady, and a surge passes no full window | 465, 972 | 152, 392 |
| The same, later | 236, 448 | 455, 379 |
| The final code. The generator of the 60 clients lagged by 11 s | **278, 3,543** | 161, 344 |
| The same, while the host took 30% of the CPU time, so that the steady load alone filled the rest | **866, 7,074** | |

The limit is a ratio of 3. **The final code has not passed the whole script**, and had no run of 60 clients on a quiet host. There the limit is about 450 ms, so the margin would be small. On slower VMs, whose controls had a p99 of 0.2 to 1.8 s, the third row's code passed one of four runs.
The burst itself now drains more slowly: its p99 is 8 to 26 s instead of 14 to 16 s.

| A priority group of 8/s beside 900/s from 20 keys | Its p99 without and with the flood, ms | The flood's commits per second within 2 s |
|---|---|---|
| Before | 198, 721; on VMs 323, 811 and 213, 1,409 | 436; 194 and 189 |
| The new window, on VMs | 121, 668 and 212, 1,294; later 127, 298 and 220, 475 | 367 and 229; 182 and 181 |
| A first permit bounds the usual delay | 355, 612 | 208 |
| The final code, with the usual delay from the blocks | 185, 307 and **359, 1,005** | 320 and 566 |

The group committed all 80 proposals in every run, so its p99 is nearly the maximum. **The target of twice that p99 held in two of the last three runs**, whose hosts took a fifth to a quarter of the CPU time before the flood.

### Simulator

| Seed 0, four validators whose CPUs decide about 110/s | Before | After |
|---|---|---|
| Five times the capacity: decided per second, median and longest latency | 105, 1.20 s, 1.51 s | 114, 1.30 s, 1.58 s |
| Five times the links' capacity, from the onset | 98, 2.67 s, 9.51 s | 95, 1.61 s, 8.23 s |

## Why a priority does not act downstream

We meant to let priority act in the queues of encoding, pushes, judges and ballots, so that the window could stay large. The measurement at 12,000/s spoke against it, and it was not built.
A receipt took 12 rounds of 91 ms, against 10 rounds of 13 ms at 2,000/s. The queues that one proposal can skip were small: 26 ms of preparation, and 42 ms at the judge for a tenth of the verdicts.
The rest is the rounds, which every proposal shares, and whose length follows the size of the blocks. So latency and throughput trade against each other:

| Target, as a multiple of the usual delay | 1.25 | 1.4 | 1.5 | 1.6 | 1.75 |
|---|---|---|---|---|---|
| Simulator: decided per second, of 110 | 59 | 64 | 73 | 76 | 83 |
| The group's median, against 319 ms | 382 | 388 | 413 | 437 | 475 |
| Queueing model: its p99, against 205 ms | 315 | 355 | 375 | 395 | 435 |

We kept 1.25, because real processes already reach twice their unloaded p99 with it. **A priority still costs about 45% of the throughput in an overload.**

## What failed

| Attempt | Effect |
|---|---|
| The cluster's growth of unstored attempts ends all bursts | The blocks that show a flood are finalized 400 ms into it, when the bursts are spent. It was removed |
| One window for the whole cluster | Argued only: all ingresses see free space in the same block and fill it together, and a liar's attempts would count |
| The plain sum over one target delay | Permits end in batches, and the load followed the sum's peaks: 480 ms at a target of 307. Near the target it is now a mean over three delays |
| An increment also above the target | A constant delay just beyond the target held the window small for good, and never at the size that corrects the base delay |
| An overload expires all older permits after 1 s | Their retries competed with new arrivals: 12.2 s instead of 9.5 s on full links. [An earlier controller](admission.md#what-failed) had made that mistake too |
| Worse ranks take the space while a better one waits for a core | Weights of 3 to 1 gave 1.4 to 1. A quarter of the smallest window is now kept for it, which gives 2.2 |
| "At most twice the usual load" counted a new client as steady | The first permits of 60 clients all passed |
| Half of the smallest window for a surge | Computed only: on 4 cores a lasting flood would lose a quarter of the throughput. It now loses 0.6 cores, which matters only on small validators |
| Idle ingresses take a flood's first delay for the usual one | The probable cause of the priority group's two regimes on VMs: a median of 170 ms, or of 460 to 850 ms |

## What remains

- **Large bundles keep their own pacing, and V5-114 stays.** Before any measurement, only an agreement between the ingresses could keep 64 of them from starting one bundle each, and the blocks show that three rounds late.
- **V5-172 stays.** Its causes are the commit rule and the size of the pushes.
- **Nothing is reserved before a body is read.** At 12,000/s a quarter of the uploads are still refused, which we estimate at under 1% of the validators' CPU time. A reservation would let stalled uploads hold the queue.
- The limit after late decisions and the broadcast of the pinned size remain, for [the earlier reasons](admission-until-the-decision.md#where-the-result-differs-from-the-plan). The poll of bundle sizes is gone.
- The controller did not shrink: with the client's part and the log of refusals, it has about 330 lines more.
- While it is refused, a client reports `ErrSecret`, or finds an earlier decision, up to 10 s later.
