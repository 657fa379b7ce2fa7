# The fault table

## Problem

The release, f8f4870, reported a p99 of 121 ms at 2,000 proposals per second. Its load clients shared their connections, and its judges were instant or uniform.
With 1,000 separate clients it stalled after a partition, and with uneven judges it collapsed without any fault. Those runs needed patches and manual steps, so they could not be repeated after a change.
`bench --table` runs them with one command, locally and on separate machines.

## Options

| Question | Options | Choice |
|---|---|---|
| Where do faults come from? | `tc`, cgroups and signals on each machine; or the validator itself | The validator. The first needs root and a second channel to each machine. The manual lists how the emulation differs |
| Who restarts a remote validator? | A supervisor; or the process itself | It calls `execve` on a shell that sleeps and starts it again. A supervisor would have to learn the downtime, and `dev` has none |
| How do agents join a running cluster? | Replace the router in place; or restart the node within its process | Restart. The node then has ordinary agents, and no code path that only a benchmark uses |
| How do generators agree on rows? | A protocol; or fixed time slots | Slots. A row ends 5 s after its load, plus the judges' time, and what is pending then counts as undecided |

Only the chosen options were built.

## What failed

- **Steps in a process that also sends load.** In the first partition, the retrying clients put their generator 9 s behind, and the request that ends the partition timed out at one validator or more.
  With `--controller`, that step took 1.3 s on all 64.
- **The first controller returned after its last step**, because it had no proposals to wait for. The runs marked † therefore have no valid counters.
- **One run at b785570 never started.** Validators with empty disks were not ready after 8 s, and nothing committed in 100 s of load. Their logs were not kept.
  The start script did not wait for the previous processes' ports, which is the suspected cause. With that wait it did not recur.
- **A first commit is not a recovery.** Twice a few dozen proposals committed within 3 s of the heal, and then almost none for 20 s or more. `normal_after_ms` shows this, and `resume_ms` does not.

## The release

f8f4870, with this load and these injected faults, ran on 64 VMs of 4 cores, with four generator VMs of 8 cores and 2,000 proposals per second.
The network is a software tunnel that uses the VMs' cores, with a round trip of 3 ms. Speeds differ by up to a factor of 2 between VMs.
Each figure is from one run. Rows lasted 25 s unless stated, so a fault's p99 covers the 17 to 20 s until the end. Callers waited for at most 60 s.
No run committed a harmful proposal or failed a verification. `uneven-agents` was not run.

| Row | Result | Target | Judge calls | Leader changes | Collector |
|---|---|---|---|---|---|
| `healthy`, 30 s | p50 126 ms, p99 290 ms, p99.9 363 ms | 100 ms; 200 ms | 28.9 | 0 | 2% |
| `lying-voters` | p99 362 ms | 42 calls | 64.9 | 0 | 2% |
| `followers-killed` | p99 567 ms | 42 calls | 56.0 | 0 | 3% |
| `slow-machines` | 318 ms | 250 ms | 28.9 | 0 | 2% |
| `slow-machines-leader` | 370 ms | 250 ms | 28.5 | 0 | 2% |
| `followers-paused` | 1,157 ms | 250 ms | 41.2 | 0 | 2% |
| `lossy-links` | 414 ms | 250 ms | 28.6 | 0 | 2% |
| `power-loss` | 1,233 ms | 250 ms | 55.5 | 0 | 3% |
| `disks-replaced` | 303 ms | 250 ms | 55.4 | 0 | 3% |
| `leader-killed` | 429 ms | 300 ms | 52.7 | 1 | 3% |
| `leader-paused` | 905 ms | 500 ms | 56.8 | 1 | 3% |
| `leader-delays` | 2.0 s | 1 s | 28.8 | 1 | 2% |
| `leader-censors` | 3.3 s | 1 s | 29.4 | 1 | 2% |
| `leader-equivocates` | 6.7 s | 1 s | 55.8 | 1 | 3% |
| `lineage-killed` | 3.0 s | 1.2 s | 40.9 | 0 | 3% |
| `models-down` | 260 ms; the release has no lineage minimums to waive | 1.2 s | 41.4 | 0 | 2% |
| `faulty-leaders` | 7.5 s | 3 s | 34.4 | 5 | 6% |
| `slow-evidence` | 17.6 s; goodput 100% including the recovery | 2 s | 29.5 | 0 | 7% |
| `total-power-loss`, `--capacity 5000` | First commit 5.1 s after the restart | 3 s | 31.5 | 2 | 13% |
| `overload`, `--capacity 5000` | Goodput 84%; quiet clients 28 times slower. The generators lagged by 10.7 s and skipped 57% of the flood | 90%; 2 times | 28.6 | 1 | 10% |
| `one-way-partition` | Gap 647 ms, but p99 11.1 s | Gap 0.7 s | 54.7 | 1 | 5% |
| `long-partition`, 80 s, healed late | First commit 12.8 s after the scheduled heal; never normal; 64% committed | 1 s; 15 s | 55.1 | 7 | 35% |
| `long-partition`†, 80 s | First commit after 1.9 s, and almost none in the last 45 s; 12% committed | 1 s; 15 s | | | |
| `uneven-judges`, 60 s | Goodput 52%; 10% undecided | 95% | 48.8 | 12 | 60% |
| `judge-overload`, 120 s, 16 local validators | Goodput 35%; more than half of the other clients' valid proposals did not commit; never normal | 90% | 381, with refused calls | 0 | 3% |

| Offered rate, for 12 s | Decided per second | p50 | p99 | Generators' lag, p99 |
|---|---|---|---|---|
| 4,000 | 3,993 | 184 ms | 367 ms | 34 ms |
| 5,000 | 4,691 | 298 ms | 896 ms | 234 ms |
| 6,000 | 2,963 | 2.4 s | Above the timeout of 3 s | 1.7 s |
| 7,000 | 2,428 | Above 3 s | Above 3 s | 2.2 s |

The highest rate with a p99 below 1 s was 5,000. The lag shows that four generators were at their limit too, so this is a lower bound for the validators.

## Causes of the stall after a partition

1. **Forwarded ballots overload each new leader.** A temporary counter summed the overdue ballots that each validator received per second. A follower received 21, or 0.9 MB.
   In the first run, seven successive leaders received 34 to 59 MB, in up to 1,362 copies. In the second, 57 validators exceeded 20 MB at some time, and the highest was 189 MB.
2. **Clients multiply their own work.** We had expected the cause in the validators alone. Waiting calls fail over through all endpoints and upload their bundles again: there were 780,000 retries for 160,000 proposals.
   At b785570, one generator with about 250 clients went from 1,795 to 16,256 connections and sent 260,000 TCP segments per second.
   Sending bundles took 20% of its CPU time, and page faults 29%. With the release, a generator grew to 17 GB. Both filled their VM, while a sampled validator used less than one core.
   Clients on 1,000 machines would not starve each other, so these runs overstate the clients' delay and understate the load on the validators.
3. **The garbage collector** took 35% of the validators' CPU time in the first run.

## Causes of the collapse with uneven judges

A validator's live heap was 460 MB. At that size, the release's memory limit leaves a tenth for garbage. In profiles of four validators, the collector took 52% of the CPU time:
28% in its workers, and 24% in assists, which delay the allocating goroutine. The runtime's own estimate was 60%.
Only 56% of the commits then came from a panel, so judge calls rose from 29 to 49 per decision, traffic to 1.2 MB, and CPU time from 39 to 136 ms.

Of that heap, 143 MB were the bytes of received messages. Another 53 MB were HTTP/2 read buffers: `net/http` keeps one for each connection, as large as its largest frame.

## The same cases during the rework

| Commit | Case | Result |
|---|---|---|
| b785570 | `healthy`† | p50 152 ms, p99 876 ms. At one generator, the p99 was 240 ms after the first 10 s |
| b785570 | `long-partition`† | First commit after 2.9 s, and steady commits after 25 to 30 s; 42% committed |
| cba93d1 | No fault, 13 s | p50 146 ms, p99 323 ms |
| cba93d1 | A real power loss on all 64, which drops unsynced writes, and an immediate restart | Gap 2.6 s; all 90,000 proposals decided once |
| 3198a1e | `uneven-judges`, 60 s | Goodput 99%, overhead p99 1,337 ms, no leader change, 32.4 judge calls, collector 2%, 1,980 MiB |

## Running the table

`--table all` runs 25 cases in 33 minutes, and prints each result beside its target. They cover slow, paused, killed and lying validators and leaders,
partitions, outages, slow judges and overload. `--table ROW,ROW` runs only the [named rows](../../internal/lab/bench/table.go).
Each row is a built-in [scenario](../../docs/reference/benchmarks.md#scenarios), and [some of its faults are emulated](../../internal/lab/scenario/README.md#emulated-faults).
The targets are for 64 machines of 4 cores at `--rate 2000`. A smaller cluster gets proportionally fewer faulty validators, but at least one.

Most rows last 30 s, and `--duration` replaces the length of all. A proposal counts as undecided if it is still pending 5 s, plus the judges' time, after its row's load.
For `overload` and `total-power-loss`, first measure the highest rate that the cluster holds, and pass it as `--capacity`.

With `--validators`, each row gets a new cluster. With `--config`, each row first ends the faults of the previous one. A row whose cluster is not ready in time,
or one of whose steps fails, meets no target and names the cause. Several generators take the same `--table`, and each row has a fixed time slot after `--start-at`.
Each generator prints only its own share, and `--merge` prints the whole table.
