# The tail of the latency, faults and memory on separate machines

## Problem

On 64 VMs of 4 cores at 2,000 proposals/s, five targets were missed for reasons other than the CPU time of a decision. A temporary patch recorded each
proposal's steps at its client and its ingress, and CPU and heap profiles. The table compares the median commit with the slowest 1.5%.

| Run | p99 | What marked the slowest commits |
|---|---|---|
| Typical | 208 ms | 41% had one of two ingresses, on VMs that lost 13% and 19% of their time. 9% were widened, and 1% had a large bundle |
| 100 followers, 900 readers | 440 ms | 333 of 425 ms were outside the validator. Its part was the same as in the median, 104 ms |
| Judges of 1 to 5 s | 408 ms of overhead | 0.9% of the panels counted as late, and then waited for all validators |
| `byzantine-lineage-down` | 4.7 s | Three separate stalls: the Byzantine leaders, the loss of the lineage, and its return. In between, the p99 per second was 570 to 640 ms |

The suspects for the last row were mostly wrong. Panels did widen for 80% of the commits, but the bundles had been sent to everyone, so that cost no pull.

Each figure below is one run of 8 to 25 s, with the worst of four generators, on five sets of VMs. The same code varied by 30% in the p50 with the VM
that happened to lead, so only rows of one set compare. Where other changes landed between two runs, the text says so.

## The client chooses the ingress

With 64 ingresses in rotation, each has 1.6% of the submissions, so the slowest one is the 99th percentile. A busy client now skips the ones that are
10% slower than the rest. It also skips the leader, whose next block otherwise queues behind a burst of evidence, 10 MB if that is incompressible.

| Workload | Client | p50, ms | p99, ms |
|---|---|---|---|
| Typical | Plain rotation | 89 | 195 |
| | Skips slow ingresses | 79 | 128 |
| Incompressible | Skips slow ingresses | 87 | 157 |
| | And the leader; the 99th percentile of a round fell from 24.5 to 19.4 ms | 80 | 137 |
| | And ends a burst at 224 KiB, packed | 75 | 124 |

A limit of 112 KiB gave 100 and 159 ms, but that run had a leader on a slow VM, so it shows nothing. Excluding slow ingresses, instead of preferring fast
ones, gives a faulty validator no way to attract load.

**Readers.** The generators were the cause, and in part the client library. A random reader asked the validators in rotation, so each of its first 64 lookups
made a TLS handshake, and 250 clients held 240 MB of stubs for endpoints that they had not used. Lookups now stay with one endpoint, and stubs are built
on first use. With the slow ingresses skipped and a round fewer, the p99 fell from 440 to 176 ms; the generator had sent the slowest commits 131 ms
late, and now 1 ms. Followers and readers still use half of the generators' 32 cores.

## A lineage that dies or returns

**The wait stays at 3 s.** Ending it as soon as a quorum has lost its connections would bring the first commit within a second. But a lineage that restarts
within the window would then not be heard, which is a weaker promise. So the p99 of a run that contains the loss is 3 s, whatever else is done.

| Cause | Change | Gain |
|---|---|---|
| If the leader died too, the new term renewed the wait by 4.5 s | Ballots list lost connections, and a quorum of such lists cancels the renewal. No leader can forge that | First commit in the simulator after 4.5 s; now within 3.5 s. Gap in the fault run 2.6 s instead of 5.0 s |
| At the heal, one heartbeat made a validator awaited, although it needed 4.5 s to catch up | No ballot after 3 s without a finalized block | None by itself |
| The members of the lineage also forwarded each other's overdue ballots | No forwarding either | Highest p99 per second after the heal: 366 ms instead of 2,100 ms |
| A leader that forged ballots lasted 2.2 s | Invalid signatures in more than `t` names prove it faulty | 0.8 s |
| Each trial of a faulty ingress costs a call 1 s | Trials back off from 2 s to 32 s | Not measured alone |

The second change passed its first simulator test and changed nothing on the VMs. The test had cut the lineage off in both directions at once, so no ballot became overdue.

While five validators are Byzantine and the lineage is down, the p99 per second is now 153 to 383 ms, and the p50 about 83 ms. Over the whole 25 s it is 3.1 s.

Two designs were dropped on paper. Timers for overdue ballots that outlive the term need no new field, but make all validators broadcast after any longer outage.
Dropping all watches after a stall would give a second censoring leader its full 2.8 s again, which breaks the 10 s promise; a watch now ends only when ledger time has passed it.
That reasoning also showed that a leader could order the heartbeats of a long stall in quick succession to use up a window, so timestamps now stand still in a stall.

## Fallbacks under load

Late panels widen, late checks spread to the whole panel, and late pushes are pulled. Each had a fixed delay of 200 to 400 ms, and each multiplies a proposal's work.

| Change | Before | After |
|---|---|---|
| The second half of a panel gets 1.5 times the first half's time, not 1.0. Judges of 1 to 5 s | 0.9% late; overhead p99 417 ms | Below 0.05%; 222 ms, with a faster ledger too |
| All three delays grow by 0.5 ms for each available proposal. 10,000/s offered | 18% late, 38 judge calls, 5,747 decided/s | 8.5% late, 30 calls, 6,675/s |

With 64 processes on one loaded machine the second change showed no gain: 729 to 814 decided/s before and 594 to 785 after, in three alternating runs.

## The highest rate

At 5,000/s a round took 58 ms and the VMs were 35% idle, so the guess was a serial limit: the leader executes a block, and only then sends 63 copies of the next.
The commit "Send a large payload while the leader executes its parent" overlaps the two, and the next commit removes it.

| Offered/s | Variant | Round, ms | Blocks to a decision | Decided/s | p99, ms |
|---|---|---|---|---|---|
| 8,500 | In sequence | 45 | 2 | 8,380 | 625 |
| | Overlapped, and a faster VM led | 40 | 5 | 7,455 | 1,780 |
| 9,000 | 2 evidence workers | | | 8,686 | 829 |
| | 3 workers | | | 7,759 | 2,928 |
| 10,000 | 2 workers | | | 8,226 | Overloaded |
| | 3 workers | | | 8,293 | Overloaded |

The guess was wrong. A panel needs 25 of its 28 members, so the slowest tenth of the VMs sets the limit. At 8,500/s the median loop was busy 57% of the time, but those
of the slowest VMs about 90%, and shorter rounds presumably left them less time for evidence. At 13.5 CPU-ms per decision, 10,000/s need 2.1 cores of an average VM, and the tunnel about 0.8 more.
The highest rate with a p99 below 1 s was 9,000/s (14 s), and 5,000/s for incompressible bundles (685 ms; no higher rate was tried).

## Memory

| Cause | Change | Largest process |
|---|---|---|
| Decompressed bundles stayed until the decision, and the collector's limit was twice the live heap | They are recycled after the vote; the limit is 1.25 times the live heap plus 64 MiB | Slow judges: 641 to 425 MiB. Byzantine run: 1,129 to 704 MiB |
| A validator that was catching up kept every pushed bundle, 160 MB decompressed | It takes only the shard | Byzantine run: 461 MiB, with faster catching up too, and two Byzantine leaders instead of three |
| A wait for other validators could hold 1 GiB | Admission stops at 192 MiB of judged bundles | Not measured alone |

**The target of 512 MiB is still missed under combined faults.** With five flooding validators and a killed lineage, the median validator peaked at 496 MiB and the largest honest
one at 550 MiB, with 437 MiB live: 160 MB of received bundles and shards, 66 MB of decompression buffers and 36 MB of codewords. That run let the collector's headroom
shrink to a tenth near 512 MiB. A longer fault run without that, and with a membership change, reached 612 MiB. The limit on judged bundles was not lowered,
because proposals that wait 45 s for their deadline count against it, and would then stop admission.

## A leader that is slow but not late

The final run of `byzantine-lineage-down`, 60 s on 64 VMs, committed only 85% of the valid proposals in time, at a p99 of 13.3 s. In it, the validator that sends blocks to a bare
quorum led for 18 s, and its term had 91 blocks. That is about one block per retransmission interval of 233 ms, presumably because its quorum included the validator with invalid signatures.
No ballot was overdue, so nobody complained. An attempt then needs more than the leader timeout to become available, which admission control takes for overload: about 500 of 1,600 valid
proposals per second committed. Slow evidence lowers the rate in the same way.

Nothing was changed. Both known remedies need runs under real overload, which we have not made: complaining about a leader whose rounds are much slower than its predecessors' risks a storm
of leader changes, and admitting by queue growth instead of by delay weakens the protection against overload.
