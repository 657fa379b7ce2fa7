# The cost and the number of rounds

## Problem

A commit took five rounds, and a round cost about 6 CPU-ms per validator whatever it held. With 64 validators on one machine, latency is
the product of both, divided by the CPU time that the decisions leave.

A profile with kernel stacks, 64 processes at 100 proposals/s on a busy 32-vCPU machine, in percent of the validators' CPU time:

| Part | Share |
|---|---|
| Ed25519: 64 ballots, 17; the certificate, 11 | 28 |
| Reading and writing frames, pushes and keepalives included | 16 |
| Go's scheduler; its monitor thread | 9; 7 |
| Page faults | 4 |
| Write and `fdatasync` | 3.5 |
| Executing, decoding and archiving the block | 3; 2; 2 |

A signature costs about twice its microbenchmark there, so signatures explain more of a round than was assumed. At 1,800/s on a quiet machine
the scheduler falls to 1.9%, the monitor to 1.0% and the sync to 0.8%: most of their cost at low load is that of waking an idle process. That leaves signatures.

## One round fewer

The receipt needed a further block after finality, to carry the checkpoint.

| Option | Cost |
|---|---|
| Sign the checkpoint in a separate exchange (reasoned) | 43 more signature checks and two more messages per validator and round, to save an fsync |
| Finality after one round of almost all validators (reasoned) | With `t` = 21, it needs 63 of 64 votes |
| A second ledger that runs ahead and only computes checkpoints (reasoned) | Execution twice: 7% of the CPU time, about what the round saves |
| **The one ledger runs ahead, and effects wait** (chosen) | A rollback, and every reader of the ledger must know that it can be ahead |

The certificate that finalizes a block arrives just before the next block is executed. At that moment the ledger is exactly at the finalized block,
so the code that applies a block's effects did not change. The readers between two blocks did: the archive's floor, the settling of partitions, the states
"pending" and "stored", and the configuration under which later blocks are verified. The last could have made replicas diverge, because two branches can give one
sequence number to different configurations.

An undo log would have touched every rule of the ledger. A rollback instead replays from the latest snapshot, in a job. That is slow, but it needs a
certificate that at most `t` correct replicas have seen when the term ends.

| `declog bench --validators 8 --rate 300 --duration 5s`, alternating, busy machine | p50, ms | p99, ms |
|---|---|---|
| Before | 117, 119, 121 | 135, 143, 169 |
| After | 98, 97, 93 | 134, 119, 107 |

That is one block interval of 20 ms. Widening and confirmations also start at certification now; their gain was not measured alone.

All 3,000 seeds of `TestSeeds` from 30,000 passed, with 209 rollbacks, and so did 10,000 of the consensus package. The duration of a rollback under peak load was not measured; it
executes at most as many blocks as a restart.

The change exposed an old delay. After the last block with content was final, the leader went idle, and followers learned of that finality only 200 ms later.
Until then they expected a block and held back new attempts. The leader now proposes once more.

## Signatures: nothing kept

| Option | Result |
|---|---|
| One signature for a ballot and a block vote: 64 checks a round instead of 107 (computed) | A certificate needs each signer's ballot digest, 1,376 bytes. The largest receipt has 8,057 bytes, and the limit is 8 KB |
| A batch verifier with one term per distinct key | 16 signatures of 4 keys: 18.4 and 18.9 us each instead of 21.3 and 24.6. No gain for certificates and ballots, whose keys all differ. Not worth an own batch equation |
| The certificate and the ballots in one such batch (computed) | About 14% fewer point operations, but 107 checks instead of 43 before each vote |
| The library's scalar code instead of AVX2 (`GODEBUG=cpu.avx2=off`) | 32 us instead of 22 |
| No ballot without content | Already so; under load every validator acknowledges a shard in every round |

The microbenchmark is `go test -run '^$' -bench Verify -cpu 1 ./signing`, on a busy machine.

## Rounds on a full machine

`declog bench --validators 64 --duration 10s --timeout 3s` on an otherwise idle 32-vCPU VM, variants in rotation. A fresh VM needs two or three runs
to warm up: its first ones decided 650 to 1,000 a second, probably because the host had yet to map its memory. The runs below came after those.

At 1,800/s, certificates took only 2.4% of the machine, because a round lasted 65 ms. Timestamps on all validators showed why; ms after the leader queued the proposal:

| Step | Median | 90th percentile |
|---|---|---|
| A follower has the proposal | 15 | 30 |
| It has synced and voted | 26 | 50 |
| The leader has the certificate; has executed the block; queues the next | 38; 50; 65 | |

Every step waited for a CPU, yet a profile showed 10% of the machine idle. So the guess that rounds take the CPU time from decisions, and need adaptive pacing, was wrong: under
load they slow down by themselves.

| 1,800/s, three runs | p50, ms | p99, ms | CPU-ms per decision | Round, ms |
|---|---|---|---|---|
| Before | 406, 357, 381 | 717, 577, 692 | 14.8 | 68, 63, 65 |
| A. An extra ballot for new attempts | 449, 393, 359 | 778, 907, 643 | 14.8 to 15.2 | 77, 70, 60 |
| A and B. Groups of 4 CPUs | 311, 306, 288 | 651, 532, 514 | 15.4 to 15.6 | 59, 52, 51 |
| A and C. One core, no early certificate | 339, 295, 295 | 565, 641, 465 | 14.5 to 14.7 | 53, 49, 48 |
| A and profile-guided optimization | 593, 448, 428 | 1,172, 826, 762 | 15.3 to 16.4 | 90, 78, 73 |
| A and `SCHED_BATCH`; the host disturbed the first two runs | 1,147, 1,024, 337 | 2,578, 2,874, 667 | 14.7 to 16.3 | 103, 119, 61 |

| 2,000/s, three runs | p50, ms | p99, ms |
|---|---|---|
| A and B | 688, 617, 511 | 1,334, 950, 818 |
| A, B and one core | 712, 534, 646 | 1,228, 868, 1,158 |
| A, B and no early certificate | 1,061, 706, 478 | 2,865, 1,154, 881 |
| A, B and C | 425, 679, 451 | 726, 1,115, 1,001 |
| The same with groups of 8 | 636, 708, 374 | 1,018, 1,110, 630 |
| **B and C** (chosen) | 401, 454, 445 | 715, 744, 884 |

- **A** lets an attempt reach the next block without waiting for its ingress's vote. On 8 validators at 500/s it cut the p50 from 95 to 89 ms, and left the p99 at 110 ms. It is the
  commit "Send new attempts between two block votes", which a later one removes.
- **B** uses the idle time: the same load takes more CPU time and has shorter rounds. The likely cause is that Linux shortens its search for an idle CPU on a busy machine.
- **C** gains only as a whole. With two threads and the early certificate, the leader needed 10 ms to execute a block beside its 63 sends; with neither, 3 ms.
- **Profile-guided optimization** cost 3% or more, so there is no `default.pgo`. Its profile merged 12 s of all 64 validators, overloaded on a busy machine. The cause was not examined.

The machine now holds 2,000/s, at 14.3 CPU-ms per decision, but a p99 of 250 ms needs rounds of about 25 ms. Even at 1,200/s, before B and C, a round took 31 ms and the p99 was 323 ms.

One or two runs each, at 1,500 or 1,800/s, showed no gain beyond the noise from: a block interval of 45 ms, a timer slack of 1 ms, waiting for 62 ballots instead of 58, `--cores 4`,
`GODEBUG=madvdontneed=0`, or `GOGC` of 100 and 200 (both disturbed by the host). Not waiting beyond the quorum was worse. Direct I/O and overwritten log files were not tried, because the sync
takes under 1% of the CPU time under load.

## Silent leaders

A new leader had 1.05 s for three rounds, even if it never sent the first proposal. That proposal now has a quarter of the time. In the simulator, five silent leaders after a
partition cost 1.71 s instead of 6.44 s. Leaders that propose and then stall still cost 6.4 s.
