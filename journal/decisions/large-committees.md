# Large committees, saturated hosts and regions

## Problem

96 validators on four cores failed 3,790 handshakes and decided nothing. After a kill of 64 validators on four cores, commits resumed late ([L25](../bugs/l25-restart-on-saturated-cpus.md)).
Both have work that grows with `N²`, and that a fixed timer repeats while the first copy still waits for a core.

## Handshakes

| Option | Result |
|---|---|
| A few handshakes at a time | Only argued. The total work stays the same. Paused peers would hold the slots, and across regions 510 handshakes would take seconds after each heal |
| A timeout of 30 s | A dead path would be dialed again late, and an unauthenticated client could hold its slot ten times as long |
| **3 s, and up to 30 s while the peer's kernel acknowledges and a slot is free** | Chosen. It is the rule that established connections already have |

A proxy without a backend also acknowledges, and would then have delayed the dial after a heal. So the dialer, unlike the first version, extends its timeout only while other handshakes succeed.
Above 64 validators, the intervals between dials also grow with `N`. Of two starts of 80 validators on three cores with that first version, one had no failed handshake. The other had 220, while the hypervisor stole about a fifth of the CPU time.

## Control messages

Those 80 validators then committed 0 of 120 and 1 of 90 proposals. The idle cluster already took 2.4 of the three cores. Under load it sent 566,000 small consensus messages beside 12 blocks.

| Option | Result |
|---|---|
| Intervals that grow with `N²` above 64 | Built first, and those two runs had it. It also slowed the probes that end an extension of the timeouts, which the 10 s promise needs. And 64 validators on four cores showed the same collapse: 36 terms in five minutes with about two blocks each |
| **A pause of three measured delays, up to the leader timeout** | Chosen. It needs two slow probes in a row, because a single one may have spanned a partition |
| Longer timeouts for larger committees | The promise limits the leader timeout to 987 ms, and the timeouts already follow the measured delay |

With 16 scripted replicas, a round trip of 400 ms and failing terms, the pause lowered the probes from 7,140 to 1,754. It can delay the end of an extension by one leader timeout.
The first version also paused the probes to the leader. That leader then seemed silent and lost its extension, which `TestSlowMemberOfEveryQuorumEndsNoTerm` found.

After a kill of 56 validators on three cores at 8/s, the cluster without the pause committed none of the 80 proposals of the run's last 10 s. With it, 48 committed, after a gap of 40 s.
Those are single runs, in which the hypervisor stole up to half of the CPU time. So L25 stays open.

On a shared host, the default block interval now grows with `N²` above 64, which keeps the signature checks per second constant. On separate hosts a round of such a committee is longer than the interval anyway.

## Simulation

`BenchmarkScale` models links and syncs but no CPU time, and its blocks are about two thirds of the real size. One run each:

| Validators | Rate | Links, MB/s | p50; p99, ms | The slowest 1% around a killed leader, ms | Leader, MB/s |
|---|---|---|---|---|---|
| 128 | 2,000/s | 200 | 111; 161 | 805 | 105 |
| 256 | 1,000/s | 200 | 158; not separable from the kill in phases of 0.3 s | 1,116 | 140 to 195 |

With relays, the leader's link does not limit 128 validators. With 256 it is nearly full, in rounds of 15 ms that no real CPU would allow. The highest rates need separate machines.

## Three regions

`tc netem` was not available, so these are simulated too, with 64 validators and a round trip of 80 ms. A decision took 9.2 rounds at 200 and at 2,000/s: a p50 of 729 and 739 ms, and a p99 of 943 and 954 ms.

On 64 VMs, with relays for distant members but the earlier interval, one run at 2,000/s had a p50 of 923 ms, a p99 of 1,327 ms and rounds of 112 ms. Its leader sent 17 MB/s.

| Depends on distance | Finding |
|---|---|
| The interval of the rationales' batches | It cost half a round. With a batch in every block, the p50 at 250/s fell from 797 to 759 ms, and the p99 went from 975 to 987 ms, in one run each |
| The leader's link | Its time adds to each round trip. [Relays](relays.md#large-committees-bursts-and-regions) now serve distant members, and a direct proposal goes to them first |
| Timeouts | No term ended without a fault |
| TCP's slow start after idle time, and pacing | Not measured. The simulator has neither. A socket cannot turn the first off, so the deployment guide names the host's setting |

## What grows with the committee

CPU profiles of `BenchmarkScale` show the shipped code with fake signatures, in rounds of 10 to 13 ms. At 2,000/s, a validator of 128 took about 13% more CPU time than one of 64. The ingress's sends and the signatures come on top of that.

| Work | Growth | Finding |
|---|---|---|
| Bundles and judge calls of one validator | None | A panel is half of the committee at any size |
| Messages with rationales that one validator gets | None per block | The interval of the batches grows with `N`, which costs a decision one more block with 128 and three with 256 |
| Sends of an ingress | `N` per proposal | **Changed.** The rate of one ingress now falls with `N` above 64, so 2,000/s take 50 ingresses instead of 32 with 128 validators |
| Signatures of a certificate and of the ballots | `N` per round | 8% of a validator's CPU time with 64. Longer rounds offset it |
| Reed-Solomon coding by checkers | `N²` per check for small inputs | The library builds its multiplication tables in each call. A check of 12 KB took 0.14, 0.18 and 1.6 ms with 64, 128 and 256 validators. With 256 it was the largest item of the profile |
| The search for a ballot's signature in the certificate | `N²` per round | 0.15 ms with 256, off the loop. Not changed |
| The leader's loop | `N` per round | It is 67% to 76% busy with 64, so it probably sets the round of larger committees |

The library has no call that keeps those tables, and uses its faster GFNI code for over ten shards only on goroutines of its own. Another code would change the shard roots.

## On 128 and 256 machines

Commit e6321a13, one run each, on VMs of 4 cores with instant judges. The first 5 s do not count.

| Validators | Offered | Committed | p50, ms | p99, ms | Round, ms | CPU-ms per decision | The leader's loop; its link |
|---|---|---|---|---|---|---|---|
| 128, the prototype | 2,000/s | 100% | 138 | 224 | 14 | 80 | 49 MB/s at the busiest sender |
| 128 | 1,500/s | 99.9% | 226 | 428 | 20 | 110 | |
| 128 | 2,000/s | 100% | 315 | 525 | 28 | 92 | 79%; 87 MB/s |
| 256 | 500/s | 100% | 335 | 554 | 26 | 481 | |
| 256 | 1,000/s | 100% | 398 | 630 | 30 | 298 | |
| 256 | 1,500/s | 100% | 402 | 779 | 30 | 244 | 72%; 198 MB/s |
| 256 | 3,000/s | **None** | | | | | [V6-390](../bugs/v6-390-overload-of-256-validators.md) |

The other validators were 43% idle at both sizes, so the leader is the limit: its loop with 128, and probably its link with 256. With their first 5 s, the generators' p99 at 256 and 1,500/s was 1.2 to 1.4 s.
The profiles had predicted rounds of 25 to 30 ms with 128, which held. They had also predicted that the processors would limit 256. The collapse left two thirds of them idle instead, and no rate between 1,500/s and 3,000/s was tried.
