# Admission windows that a queue cannot enlarge

## Problems

[Admission by capacity](overload.md) had three faults at commit e7b79b9.

1. The storage window was a burst plus 3.5 times the rate at the *current* delay. By Little's law the queue is the rate times that delay, so a gradual overload never filled the window.
   After an outage no ingress was active, so each of 64 took the burst allowance of a lone ingress, 384. Late evidence then caused pulls, and late pulls caused hedges.
2. A lineage that obtained evidence too slowly did not slow admission, and [2,037 valid proposals escalated](../measurements/promise-runs.md).
3. The limit on pending proposals counted reports. Five liars and one slow member of their lineage could lower it, and three liars could hide their lineage's overload.

## Design

**Measure the queue in proposals.** A submission's queue length is the number of attempts that the cluster stores while it waits. That needs no report, and no ingress can raise it by withholding evidence.
A round costs about as much CPU time as 15 decisions, and storage takes four rounds. So about 450 waiting proposals amortize the rounds on a CPU of any speed, where a fixed delay target starves slow CPUs.
Each ingress steers its window toward that length plus a pipeline delay's worth.

**Only a short queue can show a constant delay.** The base delay rises only with submissions that found a short queue. During an overload it is measured again by shortening the queue, as BBR does.

**The commit rule sets the pending limit.** Validators are added in descending order of their reported capacity until the rule would commit. Reports now count missing bundles.
Reports alone cannot tell five liars that claim to be full from five honest validators that are. So a second window acts on late decisions alone.

**The deadline waits for backlogs.** No window helps if the capacity falls after the admission. Silence counts like missing evidence, because a starved validator may be too far behind to say anything.
A new abstention reason for queued calls was rejected for that reason.

## Loops and their bounds

| Loop | Bound |
|---|---|
| The delay enlarges the window | The base delay ignores long queues |
| An outage ends with full windows | They start at 4, and at most double per delay |
| A pull is hedged after 100 ms and abandoned after 1 s, on a link with a queue of 4 s | Both follow the measured response time, and the budget falls with its square |
| Lost pushes cause shard repairs, which are larger | Slow repairs lower their concurrency from 128 to 2 |
| All 24 other readers check a late attempt | A quarter of them do, every 300 ms |
| After a partition, lost pushes are pulled at 160/s | They no longer use the budget of merely late ones |
| Each late submission starts lookups, each at a further validator | 8 at a time per endpoint, on at most about 12 endpoints |
| A client that is short of CPU time takes that for slow validators | It postpones hedges by 30 times its scheduling delay |

Ledger-side authentication was left as it is. It ran 5 to 7 times per decision over all 64 validators under overload, and up to 22 times with five liars.

## Simulator

`go test ./internal/lab/sim -v` with the tests of `overload_test.go`, seed 0, before and after these changes:

| Case | Before | After |
|---|---|---|
| 1.25 times the CPU capacity, longest latency | 6.4 s | 3.9 s |
| 5 times the CPU capacity of 110/s, first and second 10 s | 33/s; 114/s at 11.2 s | 79/s; 103/s at 1.7 s |
| 5 times the links' capacity of 100/s | 48/s, 19,233 pulls | 94/s, 1,125 pulls |
| Backlog after a power loss on all | 34/s | 93/s |
| One lineage's links carry 11 of 55/s | Escalations after 30 s, 48,773 pulls | None, 5,040 pulls |
| A liar and a slow member of its lineage | 51 of 400 refused | None |

With the missing bundles in the reports but the old pulls, the slow lineage decided 1 to 2/s and still escalated. The simulator's partition test passed before too; only the VMs show that gain.

## 64 VMs of 4 cores

Single runs on different sets of VMs, with other changes between them.

| Pipeline delay | Saturated rate | Median latency then | Normal after a partition of 20 s |
|---|---|---|---|
| 100 ms | 4,400/s | About 270 ms | 17 s |
| 256 ms, which was chosen | 5,900/s | About 550 ms | 12 s |
| 448 ms | 5,300/s | 0.5 to 1.6 s | |

At five times a capacity of 5,500/s for 20 s, goodput was 114% at 23 CPU-ms per decision, and latency was normal after 2 s. After a power loss on all, the first commit took 1.4 s.

## 64 processes

Both runs of `declog chaos --validators 64` had five liars, and shared 32 cores with other work.

| Flags | Commit | Result |
|---|---|---|
| `--rate 500 --duration 60s --seed 1058363236` | 6521076 | Passed. The generator needed 190 s to offer that load. Five earlier runs had [stalled or failed in the generator](../measurements/one-machine-overload.md#the-load-generator-collapsed-first) |
| `--duration 145s --fault starve-lineage@3s+135s` | 1a98f47 | Passed; 2 of 13,434 valid proposals escalated. An earlier run had exhausted its file descriptors, because refused clients went on to every validator |

## What failed

- **The quiet clients' p99 grows 8.7 times in that flood, against a target of 2.** The ingresses admit 1.8 s of work before they learn of each other's load. Afterwards the median is still five times the normal one,
  because all proposals share the rounds and the evidence queues. The smallest window above halves that, and costs a quarter of the capacity.
- Probing the base delay cost a quarter of the throughput for a second each time, and held three regions at 1,200 of 2,000/s. The shortest delay ever seen now counts as pipeline delay, and short delays are not probed.
- With evidence 1.5 s late, refused bursts started an overload and so a probe, and the p99 rose from 1.7 to 10 s. A stall at a normal rate of ordered attempts now starts none, and the p99 is 1.7 s again.
- Any one late bundle renewed the limit for missing bundles. That probably held 64 VMs at half of their rate for 15 s after a power loss; the correction has only a unit test.
- The first counters took a global lock, and slowed the load generator that they measured.
