# Batching small messages

## Problem

Each proposal causes 63 pushes, and a pair of validators exchanges only 31 a second at the peak. In a profile of 64 processes on
32 cores, reading and writing frames took 15% of the CPU time and the scheduler's monitor thread another 5%, mostly per message
and not per byte. [transport.md](transport.md) had found that wakeups dominate.

## Options

With uniformly spread ingresses there is nothing to batch, so the client has to help. A client with 32 or more submissions in progress
sends up to 8 that start within 4 ms to one ingress, and a bulk connection waits 4 ms before it writes. Evidence is not needed until its
attempt is in a block, so the wait is off the critical path.

`declog bench --validators 64 --rate 750 --duration 10s` with `block_interval_ms = 80`, which fixes the cost of rounds, on a 32-core VM,
alternating runs. The first run of each variant was disturbed by other tenants.

| Variant | CPU-ms per decision | Commit p99, ms |
|---|---|---|
| Receiver polls every 4 ms | 54.0, 36.4, 36.2 | 4,370, 842, 767 |
| The same, with bursts and the 4 ms wait | 35.2, 35.0, 34.3 | 995, 700, 596 |
| Bursts and the wait, without the receiver's poller (chosen) | 40.8, 35.6, 35.0 | 4,552, 806, 668 |

At this rate a burst has three proposals, and gains 4%. The poller gained 2% more, but cost 180 lines, a second implementation for macOS and
up to 4 ms on every pull, so it went.

## Wrong guesses

- TLB misses. Transparent huge pages changed 37 to 38 CPU-ms into 37 (at 700/s, two undisturbed runs each).
- Idle threads. One core per process instead of two gave 36 to 37.

Every function costs about twice its microbenchmark when 64 processes share the cores and caches, and the profile is flat. The way forward
was to do less work per validator, not to schedule it better.
