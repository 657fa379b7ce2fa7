# Forks, restores, upgrades and small budgets on real processes

A model that wrote none of this code followed the manual with the built binary. Clusters had four validators and `f` = 0 unless stated otherwise.
Several clusters shared four cores of a busy machine, so times are only indicative. Each row is one run.

## Forks and absence

For each fork, three of the four node directories were restored from copies, and the fourth validator returned later.

| Case | Result |
|---|---|
| The first history changed the epoch | The three restored validators exited within 3 s. The holder's status named the second history |
| The same, after retention had deleted the first 620 entries | The same |
| Both changed the epoch, and the second history is longer | The holder exited. The others logged errors and **kept running**. `status` exited with 0 for a client of the second history, and with 1 for a pinned client of the first |
| Absent for three epochs | Ready within 2 s, and then part of a quorum |
| Absent for two epochs and twice the retention period | Ready within 2 s. `audit` verified all 722 retained entries |

## The manual

Every procedure of `backup.md` that its first table lists, and `successor.md`, ended with a passing `audit`. Three defects were fixed.

| Defect | Cause |
|---|---|
| On a forked log, `audit --receipt` retried until its timeout and blamed a lagging validator, or called the valid receipt invalid | It used only `ReadLog`, whose error is the same for lag and for a fork. It now reports the second history at once (`TestCheckHistoryReportsASecondHistoryWithoutAPin`) |
| After a move, `audit` could not connect | No step changed the clients' endpoints |
| The steps after a loss overwrote the object stores that a later step reads | By default, they are inside the data directories |

A running cluster of release 0.3 with 1,402 entries was upgraded in 1.8 s, from SIGTERM to the next verified commit. Stopping took 1.0 s of that. `audit --receipt` passed, and so did the installation of the shipped policies.

## Searches

Each result was compared with a filter over `declog log`. None differed.

| Log | Queries | Results |
|---|---|---|
| Upgraded from 0.3; its entries were sealed, and still hot at the upgrade | 77 | 13,587 |
| The same with `--read-only` | 78 | 14,439 |
| `--read-only`, with 90% of 2,000 entries only in the archive | 77 | 16,724 |

## Small budgets

`memory_bytes` was at its minimum of 512 MiB, and agents took 3 to 5 s. Every proposal committed and passed `audit`.

| Load | Largest resident size |
|---|---|
| 30 bundles of 14 MB at once | 593 MiB |
| 50 bundles of 6 MB in 5 s, with two validators killed and restarted | 470 MiB |
| 18 bundles of 15 MB at once, on 8 of 9 validators | 636 MiB |
| 24 such bundles on 6 validators, of which one was paused for 4 s of every 5 s | 574 MiB |

So equal budgets of 32 times `max_bundle_bytes` were exceeded by up to 24%. In the last two runs, the collector took 60% of the CPU time.
The paused validator spooled at least four frames, and left no file behind.

With a hot window of 16 MiB and 1 MB of evidence per second for 100 s, no proposal got an overload error. The p99 was 266 ms, and sampled data directories had at most 16 MiB without the archive.

## Revocation

A revoked client repeated its submission at a validator that was paused or killed during the revocation, and got no receipt.
A partitioned validator with a lease of 15 s returned the receipt until that lease ended, as documented. `governance apply` named it as unconfirmed. Stopped clocks were not tested.

## The fault table

| Row | Validators, proposals/s | Result |
|---|---|---|
| `planned-change` | 8, 30 | The longest gap was 876 ms, with 45 s of load after the change. All targets met |
| `provider-hang` | 8, 30 | All targets met |
| `provider-hang` | 16, 15 | `normal_after_ms` of 27,000 **missed** its 15,000. The p99 was 125 to 211 ms for 25 s after the hang, and 705 ms during a burst in the last 5 s |
| `provider-hang` | 24, 8 | `normal_after_ms` of 25,000 **missed**. The backlog ended within 10 s, and the p99 was then 157 to 282 ms for 15 s |

Both misses probably count a late burst on the shared cores as an effect of the fault. That was not confirmed.
