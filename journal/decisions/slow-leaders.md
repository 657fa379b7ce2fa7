# Leaders that are slow but reach no timeout

## Problem

On 64 VMs of 4 cores, `byzantine-lineage-down` at 2,000/s had a p99 of 13.3 s and committed 85% of the valid proposals in time. A Byzantine leader had stretched each round
to about 230 ms. No timer fires below 350 ms a round. Evidence then took longer than the leader timeout to become available, and admission control took that for overload.
In the simulator, a leader that delayed proposals by 200 ms or ballots by 1 s stayed, and a decision took 1.0 or 2.1 s instead of 0.1 s.

## What to measure

| Option | Result |
|---|---|
| A shorter leader timeout | Rejected by argument: one slow fsync would end a term |
| The time between certificates | Rejected by argument: a leader can certify empty blocks quickly and hold back the ballots |
| Probes of the round trip between peers, as in Prime | Rejected by argument: new messages, and they show no slow disk |
| Admission that tolerates a constant delay | Rejected by argument: it keeps the slow leader, and loosens the protection against real overload |
| **The age of a validator's own oldest ballot with content** | Chosen. It needs no message, and is sampled by time, so that many quick rounds cannot hide a long stall |

The limit of 300 ms lies between the ages with three regions 80 ms apart, where no leader changed, and those at which admission starts to refuse.

## Overload looks like a slow leader

With only that limit, 64 validators on one 32-core VM changed their leader 2 to 7 times in each of five overloaded runs of 30 s, to no purpose.
A validator's own write of the safety state, with its waits for the CPU, tells the two cases apart. Share of the samples above `300 ms + k x write time`:

| Case | Median age | Median write | k = 0 | k = 4 | k = 8 | k = 12 |
|---|---|---|---|---|---|---|
| Overload at 2,000/s | 208 ms | 16 ms | 25% | 11% | 6% | 3% |
| Overload at 4,000/s | 238 ms | 17 ms | 26% | 10% | 3% | 1% |
| `faulty-leaders` at 800/s | 238 ms | 6 ms | 41% | 34% | 28% | 22% |

Lateness grows from a share of 20%. With k = 8, six overloaded runs had one leader change in all, and throughput differed from the old version's by less than the runs did among themselves.

## A slow network looks like one too

The first answer was a budget: f+1 replacements in a row, then one a minute. Two independent reviews in the simulator found three faults in it, and two in its successor.

| Fault | Measured | Fix | Afterwards |
|---|---|---|---|
| Each new term renews the wait for a silent lineage | Heal to decision in 11.7 to 14.8 s instead of 5.5 to 5.8 s, against the promised 10 s | Defer the complaint by two responsive windows while an awaited validator is silent | 5.5 to 5.6 s |
| Only complainers paid, so groups spent their budgets in turn | 10 and 13 changes in 240 s with 16 validators | Every validator records the mean age of every term, and compares with the best of the last f+1 | 3 changes each |
| Faulty voters on a slow network drained the budget | A leader that delayed ballots by 900 ms then stayed for 60 s | The same | They end three honest terms, and the slowest decision takes 1.1 s |
| A lineage fell silent just after a heal, and the honest leader was replaced before that showed | 15.7 to 16.5 s from the heal in 4 of 20 runs, with five stalling successors | No samples for 10 s after a stall of `2L` | 5.7 s |
| Fast samples kept the reference low under bursts of latency | One change per burst, 20 in 200 s | A term that ends late is recorded by its late samples | 2 changes |

A minimum term of 6 s also fixed the first fault, but gives that time to every slow leader. Faulty validators can still obtain the deferral by being silent themselves.
The reference expires after 10 minutes of a term, because a faulty leader could otherwise keep the allowance of a network that has since recovered.

## Result

Three runs of `byzantine-lineage-down` on 64 VMs, before the last two fixes, held the rate and committed 99.98% or more in time. An honest leader had taken over 1.4 to 3.3 s after the faults began. The old version was not run again there.

On one machine, `faulty-leaders` at 800/s gains only in its worst case. The old version got past the five leaders by chance in four of six runs, at a p99 of 7.4 to 12.0 s, and in the other two had 16.5 and 19.5 s.
The two versions with a budget always got past them, at 8.0 to 13.6 s, and the final one at 7.8 to 10.8 s: five leaders in a row take 1 to 3 s each.

[term-changes.md](term-changes.md) continues this entry. Not solved at the time: a leader that delays only up to `t` validators draws too few complaints. [promises.md](../../docs/reference/promises.md#limits) has that cost.
The review also showed, with and without this monitor, that five stalling leaders and a connected but silent lineage exceed the 10 s after a heal. A renewal that is shorter by one heartbeat
would gain 0.75 s, too little on a slow network, and would narrow the margin against a hidden dissent. It was not built.
