# Admission with one ticket

[architecture.md](../../docs/internals/architecture.md#overload) describes the result. An [earlier attempt](#the-first-controller-built-and-removed) states the problem, and failed because it inferred queues from end-to-end delay.

A [later revision](#the-window-follows-only-the-storage-delay) removed the second point from the window.

## Decision

1. **One ticket and one queue at the ingress**, as in that attempt. They replace the gate, the semaphores for large bundles and the scan slots of preparation.
2. **The signal is the wait of an empty job**, every 25 ms. With 8 validators on 2 CPUs it is 0 to 1 ms at half load and 270 to 640 ms at the onset of a flood. Distance does not enter it.
3. **A wrong estimate cannot last.** Links and disks have no probe, so the storage delay remains as a second signal. A delay that the smallest window does not remove becomes the base delay.
4. **A false alarm delays, and does not refuse.** The queue is shortened only after it has stood for 1 s.

The limits on pending proposals, the debts of block space, the limit on retry searches and the limits on transfers keep their own rules of fairness.

## The roofline

If the CPUs bind, latency is the number in flight divided by the rate, and a round's fixed cost is amortized only by that number. So goodput and a low-rate client's latency trade against each other.
8 validators on 2 CPUs, a fivefold flood, one run each on a busy host. A proposal takes 110 ms at 56/s.

| Target queue time; smallest window per validator | Decided per second | Low-rate clients' median, ms |
|---|---|---|
| 1 ms; 2 | 100 to 115 | 200 to 250 |
| 1 ms; 3 | 126 to 137 | 220 to 240 |
| 1 ms; 5 | 145 to 179 | 350 |
| 10 ms; 2 | 174 to 213 | 400 to 520 |
| 50 ms; 5 | 163 to 195 | 720 to 1,000 |

Twice the latency costs over a third of the goodput. The simulator agrees: 83/s at 1.85 times, and 107/s at 2.5 times. No window meets both targets, so the product takes 40 ms and favors goodput.
Both need priority for low-rate clients in the readers' queues too, which was not built.

## Results

8 validators and the generator on 5 CPUs of a busy host, in alternating runs with equal seeds. Some rows used earlier forms of the controller.

| Load | Before: p99, ms (refusals) | After |
|---|---|---|
| Loopback, 200/s with bursts | 415, 498, 515, 600 (0) | 285, 471, 771, 477 (0) |
| Round trips of 80 ms, 200/s | 970, 957 (0) | 1,057, 828 (0) |
| The same, 300/s | 6,023 (1,022), 9,138 (1,144) | 936, 1,757 (0) |
| The same, 400/s | 8,783 (1,479) | 2,448 (2) |
| `slow-judges`; `slow-evidence`, 150/s | 4,975; 1,804 (0) | 4,928; 1,795 (0) |

Floods by 16 clients. Goodput is relative to an assumed capacity, so only its comparison counts.

| | Before | After |
|---|---|---|
| 8 validators on 2 CPUs, 4 times 150/s: goodput; slowdown of low-rate clients; leader changes | 1.13, 1.11; 31, 23; 1, 1 | 1.07; 7.8; 0 |
| The same, 2 times | **1.73**; 8.8; 0 | 1.28; 6.3; 0 |
| 8 validators on 8 cores, 4 times 900/s | 0.69; 8.6; 0 | 1.06, 0.78; 2.4, 2.9; 0 |
| The same, 2 times | 0.63; 10.5; 0 | 0.75; 7.0; 0 |
| Normal latency after those on 8 cores, s | Not within the run | 0, 3, 2 |

The second row is the cost: near its saturation, the old window reached a higher rate with longer queues.

Another model compared both versions with 8 validators on an idle machine, three runs each:

| | Before | After |
|---|---|---|
| Loopback, 400/s: p99, ms | 249, 257, 240 | 301, 258, 235 |
| 80 ms, 400/s: p99 (refusals) | 7,496 (1,259), 784 (0), timeout (2,432) | 1,151, 754, 763 (0) |
| A flood at 80 ms: decided per second | 409, 489, 526 | 674, 726, 781 |
| Its low-rate clients' p99 | 1,265, 887, 851 | **1,700, 1,303, 1,296** |

With 4 validators on busy CPUs, it found that a burst of 226 ends up to 220 ms later.

64 validators and the generator on 32 cores, offered 2,000/s, with a timeout of 5 s:

| Commits | Before | After |
|---|---|---|
| An earlier form, 12 s, with three settings | 5,187, 8,922, 8,813 | 9,741 (25 ms; 5), 11,143 (25 ms; 12), 11,195 (100 ms; 5) |
| The final form, 10 s | 86, 6,967, 6,037 | **4,614, 1,210, 1,637** |

The second series is worse, and unexplained. Its CPUs waited 29 to 685 s per run for their host, and its generator lagged by 2 to 21 s. The controller refused only 3 to 733 requests, which suggests that little load reached it. It must be repeated.

## What each change gained

| Change | Gain |
|---|---|
| The queue with a gate that closes after a slow probe | Low-rate clients' p99 5,000 to 1,822 ms, and 2 leader changes to none (at 750/s offered instead of 1,000) |
| Each probe adjusts a limit instead | Their p99 1,146 to 783 ms. One lucky probe had reopened the gate, and 150 proposals started |
| A smallest window of 12 per validator instead of 5 | 14% more commits with 64 validators |
| A long target while no low-rate client is active | 83/s to over 99/s (simulated) |
| Corrections by the slack divided by the delay, instead of a fixed gain | 1,535/s to over 1,900/s of 2,000 in the model of distant validators |
| Refusing a body whose copies do not fit | 12 bundles of 43 MB at 512 MiB peak at 499 to 513 MiB, instead of 500 to 590 |

## What failed

- Making the limits on request bodies add up. Its test passed, and the peak stayed at 536 to 616 MiB, because a decoded bundle outlives its request.
- The ingress's own queue time alone. On a shared machine the kernel favors the less busy validators, whose windows then grow.
- A lineage with full links yields 84 to 100% of their rate, depending on the schedule. One member falls behind while the limit follows another, and pulls compete with its pushes. Fewer pulls and later hedges changed nothing.
- Clients hedge 2 to 9 times as often in most floods, because tickets wait. Refusing a ticket whose caller's deadline is too near was not built.

## The window follows only the storage delay

A [later measurement on 64 VMs](../measurements/separate-machines-final-0.4.md) did not confirm the gain in goodput below, and suggests a loss.

**Problem.** A trace of a flood showed each window at its minimum throughout. The slowest validator that commits need reported 40 to 1,200 ms of queue time, up to 1 s late, while the ingress's own CPUs were mostly free.
With 22 validators on one core each near their capacity, the wait for a ticket had a p99 of 609 to 2,896 ms, and all later steps together 431 to 861 ms.

**Decision.** Validators no longer report queue times, and the window ignores them. The probe only paces its own ingress, from 200 instead of 80 ms while there is no overload.
An overloaded ingress refuses a call that would time out within twice the storage delay. Slow rounds alone begin no overload.

Eight validators shared two CPUs of a busy host, and the generator had two others. The versions alternated with equal seeds. The host was slower during the second run after the change.

| | Before | After |
|---|---|---|
| 150/s for 6 s: p99, ms | 1,157, 935, 1,121 | 656, **1,421**, 732 |
| 1,000 clients offer 500/s for 8 s: commits within 3 s | 1,976, 1,977, 1,535 | 2,330, **1,739**, 1,788 |
| 16 clients raise 60/s to 600/s: commits | 2,294, 2,391, 1,739 | 2,534, **1,923**, 2,086 |
| Its low-rate clients' p99, ms | 709, 768, 858 | **1,018, 1,305, 1,254** |
| Their slowdown | 6.4, 6.6, 3.8 | **8.6, 10.9, 8.1** |

No leader changed. Latency was normal within the 3.5 s after the flood in one run of each version. So the change buys about 15% of goodput with half as much latency again for low-rate clients, and P15 is worse.
In the simulator, their longest latency rose from 664 to 1,129 ms. A series at 800/s is omitted from the table because its generator lagged by up to 4 s. There, the low-rate clients timed out in all three runs after the change and in none before, and one run had 361 instead of about 1,400 commits.

These are single runs of variants, with 22 validators on one core each, in this order. The host became faster, as the two runs of the old controller show.

| Variant | 1,400/s: p99, ms | Commits of 28,000 offered in 10 s |
|---|---|---|
| The old controller | Timeout | 14,094 |
| With the refusal of late calls | 1,910 | 13,527 |
| Also without the peers' queue times | 1,381 | 16,148 |
| Also with pacing from 800 ms | 829 | 16,385 |
| Instead with pacing from 200 ms and an excess delay of 250 ms | 862 | 18,533 |
| The old controller | 877 | 16,656 |

The refusal of late calls alone lowered the admissions without a timely decision from about 4% to 1%, which is less than the runs differ.
Ignoring slow rounds lowered the median after a simulated loss of a zone from 1.75 to 1.25 s with one seed. Another simulation, which added the rounds to the base delay, showed no gain.

**A wrong guess.** We expected that stolen CPU time made bursts wait for tickets at 2,000/s. On 64 VMs with the old controller, that wait had a p99 of 2 ms, the upload of a large burst 166 ms, and admission to receipt 256 ms.
Seven generators saw a p99 of 231 to 302 ms, and the busiest 522 ms. At 4,000/s six saw about 390 ms and two 1.4 and 2.9 s, with four to five times as much system time per proposal. So that tail arises on the clients' machines.

**What failed.** Without any pacing in an overload, very slow simulated CPUs fell just below 90% of their capacity, and they are now only just above it.
Starting an overload at the smallest window, and raising the base delay by less during one, did not shorten the low-rate clients' p99 (1,189 against 1,130 ms, one run each).
The base delay probably absorbs a part of the queue, because a larger window lengthens the pauses of storage.

## Small hot windows

| Problem | Change | Rejected |
|---|---|---|
| One snapshot interval pinned the whole window (V4-1) | A long open partition, or 5/8 of the window that await a seal, request an early seal and so a snapshot. A simulated window was full for 27% of the time, and now never | A shorter settlement, whose four evidence timeouts protect the shards of attempts that are not ordered yet |
| Larger windows made a small one overflow (N74) | The validator stops following the log while a quorum of working validators report that they keep more than it can | Pausing all ingresses, with which one validator could stop the log. Exiting, which loses a validator that the quorum may need |

The validator resumes, and exceeds its window, if the others stall without it. That rule counts the ordering quorum of 43, although a commit can need 46 validators, which is untested. A window that holds less than the settlement and three early seals still limits the rate.

## The first controller (built, and removed)

**This design is not in the product.** Commits a6db836c to 792dbe94 have it. It ended leader changes in floods, but missed the targets for goodput and low-rate clients, and had two faults:

- It throttled a healthy cluster with round trips of 80 ms. With 8 validators at 400/s it refused 4,203 times and decided 248/s at a p99 of 16.5 s. Release 0.3 refused nothing, at a p99 of 1.1 s (one run each).
  A minimum pipeline delay of 600 ms gave 1.6 s. So one cause is that the window's estimate of the distance never rises. Another is probably that its rate cannot grow once it refuses.
- Two of the simulator's flood tests failed after unrelated changes of the schedule.

All its trials had used loopback. The next attempt must include a scenario with `network_delay_ms = 40` from the start.

### Problem

A submission met the same limits at four sites, and clients shared them by five different rules. A trace of 8 validators on 2 CPUs in a fivefold flood showed the larger fault.
To absorb a burst, each window was 64 to 94 wide, so the cluster began 4 s of work at once. Storage stalled for 3 s, the leader changed, and every other client waited behind that queue.

### Decision

1. **One ticket**, taken before the body is read and released at storage. It also counts a large bundle's bytes, so bodies, scans and encodings share one limit.
2. **A burst waits at its ingress.** A waiting ticket holds its body and takes no CPU time. Only started tickets enter the cluster, so the windows no longer need a burst mode, a limited mode and a congestion timer.
3. **One rule of fairness.** A client's usage is its recent and pending proposals in the whole cluster. Its share is the fraction of all usage that would remain if nobody had more. It may fill a resource to the limit divided by that share, up to a factor.
4. **One control variable.** The window is this ingress's part of the target queue, times a scale with additive increase and multiplicative decrease.

The estimate of the base delay, which tells a slow network from a queue, is unchanged. So are the reports, the vote window, the debts of block space, the limit on retry searches, the queue for sending large bundles and the limits on all requests in transfer.

### Results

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

### The target queue trades goodput against latency

In the simulator, with 4 slow validators and an early form of the window. A low-rate client needs at most 0.31 s without a flood.

| Target queue | Decided per second in a flood, of about 110 | Low-rate client: median and maximum, s |
|---|---|---|
| As shipped | 108 | 1.3, 2.8 |
| 0.6 of it | 93 | 1.0, 1.8 |
| 0.35 of it | 92 | 0.6, 1.0 |

No length met both targets. On 8 processes, one run with half of the target kept the goodput and gave low-rate clients a p99 of 1.5 s, where the full target gave 5 s in a later run.
The next step is priority beyond the ingress, in the readers' and checkers' queues.

### A full link

Admission waited for evidence that was 3 s late, because a lower threshold took a constant delay for an overload. But a full link delivers continuously, and the onset of a delay delivers nothing.
So the base delay now grows only while no bundle arrives, and the limit applies 1 s above it. A simulated lineage whose links carry 64/s now yields 60 to 67/s within 3.3 s. Before, it was 44/s within 9.9 s.
Comparing the predicted wait of the newest bundle as well as the age of the oldest* removed a remaining tail of 9.9 s.
That is seed 0. With seed 1, one period of 4 s had 53/s within 4.8 s, which misses the test's limits.

### What failed

- Refusing a ticket that had waited for 1 s. Its retry competed with new arrivals, and the slowest took 19 s.
- Shares by each ingress's own rate during an overload. A slow ingress got a smaller window and became slower, so its burst took 9 s to drain.
- Pulling the scale toward 1 for convergence. One busy ingress among idle ones then stored 463 of 1,000 per second.
- Counting a ticket in the windows before its body had arrived. Stalled uploads then locked other clients out.
- Dropping the feedback from the ingress's own CPU queue*. A validator that fell behind kept its share, and goodput fell from 110 to 94.
- Dropping the rule for stalls*. Nothing was refused while storage took 6 s.

### Memory and disk

- A bulk frame was limited to twice the largest bundle, which only three validators or fewer need. It is now a bundle and one shard, so five faulty peers of 64 hold 5.6 largest bundles of 15 MiB instead of 10.7.
- A small hot window stalls because a partition ends only at a snapshot, and can be deleted only four evidence timeouts later. With 4 MiB at 40/s, the first partition held the whole window, although all of it was archived. The error now names that cause. The stall remains.
- A validator with a far smaller hot window than the others can still exceed it. It would have to stop following the chain, which was not built.

### Cost

- A second large bundle beyond 1/16 of `memory_bytes` is refused before its body, where it used to wait.
- Below about 1 GiB of `memory_bytes`, two clients with stalled uploads can keep other clients' large bundles from one ingress.
