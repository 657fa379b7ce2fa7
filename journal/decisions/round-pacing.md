# Rounds under light load, and the idle log

The pacing described here was [later deleted](round-waits.md).

## Problem

64 validators on one machine used 2.4 cores while idle and 17 at 100 proposals/s. A round costs them over 200 CPU-ms whatever it holds, and the leader ran 50 a second.
On a quiet log a deadline of 30 s took 49 s, because heartbeats came every 800 ms and one block could advance the steady clock by only 500 ms.

## Changes

- One idle block a second, and a fifth of the progress reports. A ballot that someone waits for, such as a read barrier's, is marked urgent.
- The steady clock follows every step up to `2L`. The same deadline now takes 30.06 s in the simulator.
- A leader with one core lengthens its rounds by the load. Its first eight blocks after a quiet period are not paced.
- The wrong guess was that rounds dominate the idle cost. With one block a second, a profile showed 13% in signatures and about 70% in the transport's 8,064 keepalives a second and their wake-ups.
  Keepalives now only answer messages, and TCP's own watch unused connections. The figures below leave out the kernel's time for those.

## Results

`declog dev` with 64 validators on an otherwise idle 32-core VM, then `declog bench --duration 9s --timeout 3s`. Commit a74c7ac alternated with the new code.

| | Before | After |
|---|---|---|
| Idle, cores | 2.73, 2.33, 2.37 | 0.97, 0.87, 0.87 |
| 100/s, CPU-ms per decision | 190, 172, 171 | 93, 87, 88 |
| 100/s, p50; p99 in ms | 168, 109, 110; 459, 233, 288 | 336, 326, 332; 428, 417, 437 |
| 1,000/s, CPU-ms per decision | 61, 37, 37 | 34, 28, 28 |
| 1,000/s, decisions/s | 248, 613, 625 | 708, 949, 976 |
| Leader changes, also at 3,000/s | 0 | 0 |

The goals of 0.5 and 5 cores are missed. Pacing triples the median at 100/s, so a leader with several cores does not pace: there a round takes a small share of its machine.
A leader that fails silently on an idle log is now noticed after 1.7 s instead of 0.7 s, or about 1.1 s after the next proposal.

Halving the interval at 2,000 instead of 500 proposals/s made no clear difference: 37, 32 and 32 CPU-ms against 32, 34 and 33 at 1,500/s, where the machine was overloaded either way.
One signature for a ballot and a block vote was not built. It changes every certificate and both verifiers, for at most 43 of a round's 107 checks.

## Idle validators, again

A profile of 64 idle validators had 23% in signatures, a third in Go's scheduler and its monitor thread, and a fifth in sending and receiving.

- [One signature](shared-signatures.md) now covers a ballot and a block vote.
- A replica that receives proposals sends a fifth of the progress reports, and an idle one sends no load reports.
- Four of a process's periodic timers expire together. That came after the profile below, and was not measured.

On a busy machine, the sampled CPU time fell from 1.52 to 1.11 cores, of which the signatures are 0.18. The kernel's own count, with the profiler running, fell only from 1.60 to 1.44.
At 100/s, one run each had 11.2 and 10.4 cores. That machine showed 1.4 cores where an idle one showed 0.8, so these figures compare only with each other.
At 100/s, 5 cores would need about five rounds a second, and so a second per decision. The pacing is unchanged.

## Rounds under heavy load

Rounds lengthen by themselves: 15 ms at 2,000/s on 64 VMs of 4 cores, 34 ms at 4,200/s, and 190 ms on one overloaded machine.
A fixed 90 ms at 7,000/s offered cut the decisions from 4,591 to 2,696 a second, because admission then took the delay for a queue.

But a large block's verdicts missed the 5 ms for which a vote waited, and that wait turned itself off once judge calls queued for longer. Its limit is now a quarter of the round, from 5 to 25 ms.
Three runs of 9 s in this order, at 6,500/s offered:

| Limit | Blocks to a decision | Admission to receipt, median | Widened panels | Decided/s |
|---|---|---|---|---|
| A quarter | 2.4 | 373 ms | 0.9% | 4,850 |
| 5 ms | 3.7 | 483 ms | 2.6% | 5,341 |
| A quarter | 2.6 | 376 ms | 0.9% | 5,746 |

The hosts got faster during the series, so it shows no gain in throughput.
