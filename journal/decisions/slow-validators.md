# Naming the validator that is slow

## Problem

In release 0.5, two judges that went from 0.3 s to 4 s raised the p50 from 0.44 s to 4.27 s. `status` said `healthy`, no alert was pending, and `explain` showed no duration.
A leader that was paused half of the time left the page's banner at "healthy", while the other validators were red for "restoring history". A killed validator had only its address.

The answer must name one validator and one phase. It must name nobody across regions, on busy CPUs or with models of different speeds, and no liar may direct it. The data plane may not pay for it.

## Who measures what

| Option | Result |
|---|---|
| Each validator times the others' votes | Rejected by argument. A late vote does not show its phase, and the leader or the ingress can make any vote late |
| Times in the ballots | Rejected by argument. Blocks are stored and archived, and a slow link needs a round trip anyway |
| Own times as metrics, compared in PromQL | Rejected by argument. The rules would exist twice, and the rank that resists `f` liars needs `f` in Prometheus |
| The kernel's round-trip time | Rejected by argument. It misses the queue of the bulk connection, and ends at a proxy |
| **Own times in the answers to a round-robin probe** | Chosen. A validator sends 5 probes and 5 answers a second, whatever the load and the committee. A liar can misstate only itself |

Every validator then applies the same rules. The command, the page and the alert only count agreeing validators, so the alert is one `count`.
The tracker wraps the replica's judge, safety file and message handler in the node. The simulator therefore does not run it, and no seed changed; its tests run 16 trackers on a scripted clock.

## The rules

- **Lower quartile against the peers' median.** By calculation, a median of 8 lognormal samples with sigma 1 exceeds 3 times its true value in 0.5% of the windows, which is too often for 64 validators.
- **The peers' median is at least the value at rank `f+1`.** So it is never below all correct peers.
- **Two references for a judge.** Lineages differ in speed, so only its own lineage is comparable, and with 16 validators that has no more than `f` other members. Its own usual time covers that case, and a whole lineage that slows down. It applies only while most others are as usual, so harder cases name nobody.
- **A fifth phase, `host`.** A paused process has slow fsyncs and round trips too. Timers that run late are the cause, so they hide both. The meter of lost time was not reused: it counts a long pause as one late sleep, so pauses of 1 s for half of the time give it a share of only 5%.
- **The leader is what remains.** A follower samples the age of its oldest ballot by time, and allows six rounds at the measured round trips and fsyncs of a quorum plus `f`. Without that many validators, liars could delay any leader, and none is named.
- **A duration is used only after its proposal is decided.** It could otherwise reveal an [uncounted verdict](verdict-release.md).

## Wrong guesses

- Timing the judge's calls would be enough. A call is canceled once the proposal is decided without it, so a slow judge of a lineage with a fast member finishes none. Now one call at a time may finish after three canceled ones.
  With 16 processes and agents, such a judge of 4 s was named after 44 s, while the p50 stayed at 0.5 s.
- A leader that is replaced after late ballots was slow. With a leader timeout of 4 s, each of three new clusters certified no block in its first term, after its validators' recovery. The correct leader was named for 2 minutes. Samples now begin with a term's first certificate.
- A slow leader would give 8 late samples. With `f` = 0 one complaint replaces it after about one round: with 8 required, 16 validators named nobody, and with 3 only 4 of 7 followers agreed. Two suffice now, and a follower's own running sync raises the limit, so that a stall of a shared disk names no leader.
- Capping one pause at 24 samples would keep it out of the upper quartile of 128. After a pause of a minute the earlier samples had expired, and the validator named itself. They no longer expire.

## The last required voter

The ingress alone knows the queue's time, and one clock avoids skew, so the phases are its account. It keeps 48 bytes per decision and 16 per block in rings.
The voter is not its to name: each validator finds the ballots of the full certificate in its blocks, and the command needs `f+1` equal answers. Ballots' timestamps were rejected, because their authors choose them.

## Measurements

All on one machine, with processes. The times run from the fault to the first `status` that names it, and none named another validator.

| Fault | Validators | Named after |
|---|---|---|
| A judge of 3 s, at 2 proposals/s | 4 | 9 and 10 s |
| A disk of 1 s | 4 | 13 s |
| A link of 1.5 s | 4 | 12 and 13 s; the alert fired 60 s later |
| A leader that delays each block by 560 ms | 4 and 8 | Under 6 s, by 3 of 3 and 6 of 7 followers |
| A leader that is paused for 300 ms of each 600 | 8 | Under 7 s, as `host` |

With 28 validators on 2 CPUs, decisions took 1 to 2 s, fsyncs 30 to 70 ms and round trips 20 to 40 ms. No healthy validator was named, and a paused leader was. A leader that delayed its blocks by 560 ms was replaced but not named, because six rounds took longer than that.

Twelve validators with lineage medians of 0.6 to 5 s, of which three lineages got 80 ms of network delay, named nobody in 80 s.

## Cost

Entries, ballots and blocks are unchanged. The tracker's own work is 13 µs per validator and second in `BenchmarkSecondOfTracker`.
In a profile of one of 4 validators at 138 decisions/s, the tracker, the timelines and the probes had at most 0.04 of 8.26 s, without the transport's part of the 10 messages a second.

A comparison of whole runs resolved nothing, because the machine was oversubscribed. Alternately, with 16 validators at 600/s:

| | CPU-ms per decision | KB sent | Decisions/s |
|---|---|---|---|
| Before | 23.7, 11.4, 19.1 | 205, 200, 198 | 238, 491, 255 |
| After | 14.9, 10.6, 19.3 | 199, 196, 196 | 371, 586, 237 |

With 8 validators at 300/s, the first two pairs had 16.4 and 23.3 CPU-ms before, and 20.7 and 18.5 after.

## Not built

OpenTelemetry spans and a Grafana dashboard. A slow path between two validators names neither, because nothing shows which end is at fault.
