# Admission

## Problem

A submission met the same limits at four sites, and clients shared them by five different rules. A trace of 8 validators on 2 CPUs in a fivefold flood showed the larger fault.
To absorb a burst, each window was 64 to 94 wide, so the cluster began 4 s of work at once. Storage stalled for 3 s, the leader changed, and every other client waited behind that queue.

## Decision

1. **One ticket**, taken before the body is read and released at storage. It also counts a large bundle's bytes, so bodies, scans and encodings share one limit.
2. **A burst waits at its ingress.** A waiting ticket holds its body and takes no CPU time. Only started tickets enter the cluster, so the windows no longer need a burst mode, a limited mode and a congestion timer.
3. **One rule of fairness.** A client's usage is its recent and pending proposals in the whole cluster. Its share is the fraction of all usage that would remain if nobody had more. It may fill a resource to the limit divided by that share, up to a factor.
4. **One control variable.** The window is this ingress's part of the target queue, times a scale with additive increase and multiplicative decrease.

The estimate of the base delay, which tells a slow network from a queue, is unchanged. So are the reports, the vote window, the debts of block space, the limit on retry searches, the queue for sending large bundles and the limits on all requests in transfer.

## Results

16 validators on 8 cores of an idle machine, with the generator on 24 others. 7479e9fe and 4a33aefb alternated; both have the new client. Three later corrections, marked * below, were measured only in the simulator.

| | Before | After |
|---|---|---|
| `--scenario overload --capacity 550 --duration 22s`: goodput | 0.71, 1.30, 1.41 | 1.32, 1.28, 1.36 |
| Leader changes | 3, 1, 0 | 0, 0, 0 |
| p99 of low-rate clients, ms | 5,000 (the timeout), 4,156, 3,025 | 1,608, 3,186, 1,474 |
| Normal latency after, s | 2, 5, 2 | 3, 5, 2 |
| 1,000 clients offer 2,200/s for 10 s: decided per second | 486, 321, 542 | 496, 604, 527 |
| Leader changes | 0, 1, 0 | 0, 0, 0 |

The cluster decides up to about 750/s, so the goodput above has too low a divisor, and 1,000 clients get 66% to 81%. That misses the target of 90%. Low-rate clients are 8 to 18 times slower, and the target is 2.

With 64 validators on 32 cores at 600/s for 10 s, 7cbdc5a7 and 663b02dc alternated. The host was busy, less so in each run, which favors the second of each pair.

| | Before | After |
|---|---|---|
| p50, ms | 4,753, 738, 511 | 1,093, 594, 476 |
| p99, ms | 5,000 (the timeout), 1,802, 1,616 | 2,295, 1,217, 1,254 |
| Overload errors | 2,351, 0, 0 | 0, 0, 0 |

## The target queue trades goodput against latency

In the simulator, with 4 slow validators and an early form of the window. A low-rate client needs at most 0.31 s without a flood.

| Target queue | Decided per second in a flood, of about 110 | Low-rate client: median and maximum, s |
|---|---|---|
| As shipped | 108 | 1.3, 2.8 |
| 0.6 of it | 93 | 1.0, 1.8 |
| 0.35 of it | 92 | 0.6, 1.0 |

No length met both targets. On 8 processes, one run with half of the target kept the goodput and gave low-rate clients a p99 of 1.5 s, where the full target gave 5 s in a later run.
The next step is priority beyond the ingress, in the readers' and checkers' queues.

## A full link

Admission waited for evidence that was 3 s late, because a lower threshold took a constant delay for an overload. But a full link delivers continuously, and the onset of a delay delivers nothing.
So the base delay now grows only while no bundle arrives, and the limit applies 1 s above it. A simulated lineage whose links carry 64/s now yields 60 to 67/s within 3.3 s. Before, it was 44/s within 9.9 s.
Comparing the predicted wait of the newest bundle as well as the age of the oldest* removed a remaining tail of 9.9 s.
That is seed 0. With seed 1, one period of 4 s had 53/s within 4.8 s, which misses the test's limits.

## What failed

- Refusing a ticket that had waited for 1 s. Its retry competed with new arrivals, and the slowest took 19 s.
- Shares by each ingress's own rate during an overload. A slow ingress got a smaller window and became slower, so its burst took 9 s to drain.
- Pulling the scale toward 1 for convergence. One busy ingress among idle ones then stored 463 of 1,000 per second.
- Counting a ticket in the windows before its body had arrived. Stalled uploads then locked other clients out.
- Dropping the feedback from the ingress's own CPU queue*. A validator that fell behind kept its share, and goodput fell from 110 to 94.
- Dropping the rule for stalls*. Nothing was refused while storage took 6 s.

## Memory and disk

- A bulk frame was limited to twice the largest bundle, which only three validators or fewer need. It is now a bundle and one shard, so five faulty peers of 64 hold 5.6 largest bundles of 15 MiB instead of 10.7.
- A small hot window stalls because a partition ends only at a snapshot, and can be deleted only four evidence timeouts later. With 4 MiB at 40/s, the first partition held the whole window, although all of it was archived. The error now names that cause. The stall remains.
- A validator with a far smaller hot window than the others can still exceed it. It would have to stop following the chain, which was not built.

## Cost

- A second large bundle beyond 1/16 of `memory_bytes` is refused before its body, where it used to wait.
- Below about 1 GiB of `memory_bytes`, two clients with stalled uploads can keep other clients' large bundles from one ingress.
