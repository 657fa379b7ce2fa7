# Admission until the decision

[architecture.md](../../docs/internals/architecture.md#overload) describes the result, and [client groups](../../docs/operations/client-groups.md) what operators set. It replaces the window of [admission with one ticket](admission.md), and its own window was [replaced](admission-by-littles-law.md).

## Problem

Release 0.5 was offered three times its rate on 64 VMs. It still decided 1,883/s, but only about 600/s within 5 s. Storage took 0.65 s and receipts 4.3 s.
A ticket ended at storage, which the 43rd fastest validator sets. A decision needs 28 of 32 readers, so the queue built up at the slowest of them, where the window did not look.
Clients were ordered only by their keys, so a team with 20 keys had 20 shares, and an incident's client committed 23 of 73 proposals.

## Decision

1. **A permit lasts until the decision, and its own duration steers the window.** No report enters that loop, so no liar can move it.
2. **The window changes with each permit that leaves it**, not with a timer, so it cannot grow faster than its effect shows.
3. **Credits travel in the ballots.** They bound the proposals that await slow judges, for which a permit ends at storage.
4. **One rank orders the queue**: a group's priority, its use divided by its weight, then the client's use.

The probe of the CPU queue, its limit, the three pairs of delay targets and the broadcast of capacities are gone.

## Where the result differs from the plan

| Plan | Result | Reason |
|---|---|---|
| A permit begins before the body is read | The same checks precede the body, but reserve nothing | Stalled uploads once [locked other clients out](admission.md#the-first-controller-built-and-removed) that way |
| A permit always lasts until the decision | Beside slow judges it ends at storage | Judges of 5 to 60 s vary a hundred times more than the queue that matters, and the feedback would be a minute late |
| One feedback loop | Two: the window, and the older limit after late decisions | Only the second covers false credits beside slow judges. Large bundles also keep their own pacing |
| No broadcast | The size of the pinned data is still broadcast | A validator that has stopped following the log needs it to resume |
| The newest request first | The oldest of the best rank, in a queue of 250 ms | Argued only: so short a queue has little to reorder |
| No estimate of a base delay | It remains | Without it, distance looks like a queue |

## Results

### 64 VMs of 4 cores

One run each, with a tolerated queue of 800 ms.

| Offered | Decided per second | Storage, ms | Receipt, ms | Pull messages per decision |
|---|---|---|---|---|
| 2,000/s | All, at a p50 of 133 ms | 68 | 125 | |
| 4,000/s | 3,440 | 246 | 587 | |
| 12,000/s | 2,630, and 2,370 within 2 s | 269 | 1,262 | 20 |

**That is 69% of the highest rate, and the target is 90%.** A quarter of the CPU time was idle, and 31% of the verdicts waited for their bundles. So the window was too large, and the backlog at the slowest readers caused pulls and wider stages.
The tolerated queue is now 400 ms, and a window grows only while its mean delay allows that: the quick proposals had outweighed the late ones. [Performance](../../docs/reference/performance.md) has any later run.

### Simulator

Seed 0, four validators whose CPUs decide about 110/s. The last column is the final code.

| Case | Before | After |
|---|---|---|
| Five times the capacity: decided per second, median and longest latency | 112, 2.06 s, 2.52 s | 105, 1.19 s, 1.51 s |
| 1.25 times the capacity | 114, 1.98 s, 2.46 s | 108, 1.12 s, 2.46 s |
| Five times the links' capacity of 100/s, from the onset | 98, 2.99 s, 9.20 s | 98, 2.67 s, 9.51 s |
| Four times the capacity of CPUs that are three times slower | 35, 3.99 s, 4.43 s | 34, 3.38 s, 3.81 s |
| The longest latency of a quiet client in a flood, against 0.35 s | 1.33 s | 0.48 s in a priority group |

So the shorter queue costs about 5% of the throughput where only the CPUs limit it. Other changes of the data plane lie between the two columns.

### One machine

16 validators on 6 cores. The host took up to 60% of the CPU time, so the controls vary more than most changes.

| `burst_of_many_clients.py`: the steady clients' p99, as a multiple of the control (target 3) | 60 clients | One client |
|---|---|---|
| Before | 8.7 | 1.6 |
| First form | 45 | 1.8 |
| With the usual usage, and no slow growth beside steady clients | 13 | 2.8 |
| Quiet clients also pass while the others are refused | 3.8 | 2.1 |
| Nearly the final code, on a busier host | 6.7 | 2.6 |

**The script still fails.** Each row is one run, and the controls had a p99 of 0.6 to 1.8 s. A trace of the last shows that the order works: steady clients had scores of 2 to 3 against 20, and waited 0.1 to 0.4 s at first.
But the cluster decided only 150/s while the 60 clients connected and their generator lagged by 7 s, and 390/s afterwards. We did not find what took the CPU time.
Even the smallest window then had a delay of 1.4 s. That became the base delay, so the window grew, and the delay with it. A wrong base delay lasts until the next halving, eight delays later.

Beside bundles of 10 MB on a link of 100 Mbit/s, none of 126 small proposals took over 3 s. That is probably due to another change, which lets small evidence pass on the ordering lane.

Four validators shared one core, and 20 keys flooded them beside a priority group of 8/s. The group committed all 72 proposals in each of five runs. With the final rules, its p99 rose from 0.34 to 0.78 s at 300/s, and from 0.58 to 2.4 s at 900/s.
**That misses the target of twice the unloaded p99.** At 900/s, receiving and refusing the requests probably fills the core by itself.

## What failed

A model of the cluster in the tests of package `load` found several of these in seconds. The simulator and processes found the rest.

| Attempt | Effect |
|---|---|
| The open window was twice the *current* load | A flood enlarged it itself: 75/s instead of 99/s on full links, with 2,195 pulls. It now follows the permits that have left |
| Any pause of the decisions raised the base delay | After a stall of the ordering, a queue of 1.3 s counted as distance, and the window grew from 25 to 109. A pause now counts only while blocks continue |
| Judges counted as slow from a fixed 250 ms | Full CPUs lengthen the calls too, so the permits ended at storage exactly in an overload |
| Every late update cut the window to its load | Decisions come in batches, so it collapsed: 24/s instead of 35/s on very slow CPUs |
| The old smallest window | A permit now lasts twice as long, and rounds were no longer amortized: 27/s |
| The usual load was frozen during an overload | After it, a distant cluster's window fell to a burst, and the overload began again |
| Max-min fairness alone | Among 80 clients, the fair share was below the steady clients' rate. A client's usual usage now lowers its score |
| A short queue after an outage | Clients back off for seconds while the cluster has room. With the old controller, VMs had 117,000 retries after a partition of 2.8 s |
| A long secret scan held its permit | It looked like a stall of all storage, which refused other clients |
| A priority group passed only the permits of others | A flood shrinks the window to 1, so the group waited for its own proposals. We took that for the cause of a p99 of 2.2 s on processes, but it stayed at 2.1 to 2.7 s |
| With a priority group, pauses and the smallest window raised the base delay as usual | So small a window always has pauses, so it probably grew again. Without that, and with a smallest window half as large as now, the simulated flood got 41/s |
| A priority group tolerated 1.5 times the usual delay | Its p99 was 2.2 times the unloaded one in the model. With 1.25 it was 1.6 |

## Costs and limits

- **A priority group costs throughput whenever it is configured**: 60/s of 110/s in a simulated flood. Beyond the ingress all proposals share the rounds, so only a short queue keeps one of them fast. Waiting for the group's first proposal would make exactly that one slow.
- Weights hold roughly: 3 to 1 gave 2.1 to 2.3 in the model, because a share that is unused for a moment goes to the other group.
- Without a priority, a flood still slows a quiet client by more than twice (P15).
- The open window follows the kernel's round-trip time. Behind a proxy, or with `network_delay_ms`, a jump from idle to the peak waits up to 3 s in the model, and 0.3% of the first 6 s are refused.
- A delay that rises gradually by over 400 ms looks like a queue, until the smallest window has failed to remove it.
- V5-114, V5-172, V4-1 and P17 still fail their tests. Their causes are the first large bundle of each ingress, the commit rule, the eviction and the size of the pushes. V4-29 was not measured again.
