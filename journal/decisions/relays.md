# Relays for the leader's blocks

## Problem

With 64 VMs at 2,000 proposals/s, the leader sent 155 MB/s and the median validator 10. A follower needed about 5 ms for a vote, but the mean timely ballot arrived 10 ms after the proposal.
That became 15 ms when the leader's host lost a tenth of its CPU time. A round sent about 36 KB to each follower, and shorter rounds send the fixed part of that more often.

[Earlier relays](block-dissemination.md) forwarded from the loop, which was executing a block, rotated through slow hosts too, and had no answer to a relay that drops blocks. They were slower, and were removed.

## Design

| Question | Options | Choice |
|---|---|---|
| What is signed | The block's ID, or the whole message with its route | The message. The ID does not cover the parent's certificate, so a relay could corrupt that, and either the leader or the relay would be blamed for the other's fault. Consensus now sees only messages of the leader, and did not change |
| Order | One sequence per term, or one stream per round | One stream per round. In the first version, a part of the next round that overtook a proposal made its receiver drop that proposal. By estimate, ordinary delays of relays would have excluded all of them within seconds |
| Relays | The fastest voters, or a draw from those in the last two quorums | The draw. A liar can skip its sync, so all five would always be relays |
| A relay that drops | Infer it from missing votes, or let the member report the gap | The report. Honest validators skip 3% of their votes. A false report excludes only the liar's own relay |
| A relay that delays | A timeout for each group, or a comparison with direct rounds | The comparison, which also covers networks in which relays do not pay. A delay just below any timeout would otherwise last for good |

A member that reaches only the leader first alternated between a group, in which it got nothing, and direct messages. A test found that, and such a member is now excluded from the groups for a growing time.

The simulator runs the same `Relay`, but only in scenarios that ask for it, because its filters do not see into a relayed message.

## Results

In the simulator, with relays in nearly every round, links of about 300 MB/s and no CPU time, the leader's bytes per decision fell from 46 to 13 KB. The round stayed at 11.6 ms and the p50 at 71 ms, in one run each without rationales.
With five of the fastest validators dropping all that they should forward, the slowest decision took 115 and 116 ms in two versions of the scenario, against 121 and 105 ms before, and no term ended.

**On 64 VMs, relays did not shorten the round of a fast leader.** Each figure is the mean time to a quorum with and without relays in ms, over 256 rounds of one run, of which every 32nd was direct.

| The leader's stolen time | Rate | With; without |
|---|---|---|
| 1% to 5% | 2,000/s | 16.1; 15.7, 15.8; 16.2, 14.3; 12.9, 13.3; 12.1, 13.0; 11.4, 11.8; 11.0 |
| 11% to 16% | 2,000/s | 12.0; 12.0, 13.2; 12.7, 15.6; 18.6, 21.6; 19.5, 19.4; 19.2 |
| 22% to 30% | 2,000/s | 17.7; 19.8, 23.3; 23.2, 28.4; 31.6, 21.3; 29.3, 27.2; 28.7 |
| 27% | 3,000/s | 36.6; 39.1 |

The leader sent 60 MB/s instead of 146. At 4,000/s, 86% of the proposals were decided in time with relays and 62% without, in single runs with different leaders.
The guess was a gain of a fifth at 2,000/s. The further hop costs what the shorter queue saves, as in the prototype.

So the first version, which used relays unless they were a quarter slower, became the present one: direct, unless relays measure faster or a round has 5 MiB. That rule was not measured on the VMs.

## Large committees, bursts and regions

Reading the rules for 128 validators, whose leader would need about four times the traffic of 64, showed four gaps. Each has a scripted test.

| Gap | Change |
|---|---|
| A new leader sent 16 rounds directly. If its link is the limit, each of those blocks is larger than the last | From 5 MiB a round, relays start in round 5 |
| Below 5 MiB, a leader on a slow link needed about 128 rounds for its first comparison | It alternates until then, which takes 16 |
| The first block of a burst exceeded three mean times to a quorum, so the leader also sent it to every member, on the link that relays should relieve | The timeout includes both hops at 1 Gbit/s |
| Members had to be in the leader's region, so three regions had too few | Only relays must be near. They add the same short hop for a distant member |

Two paired measurements on 64 VMs at 2,000/s gave rounds that were 0.55 ms (standard error 0.5) and 0.15 ms (0.3) shorter with relays. The leader therefore no longer requires a gain of a tenth.
A direct probe of a link-bound leader delays every decision in progress, so those became rarer with their size.

A relay's connections to distant members are mostly idle, so with small packets their congestion windows may cost further round trips. We could not measure that. The comparison of the routes would notice it.

## Faults on real processes

A temporary build used relays at any size, and made a process stop or kill itself at the moment at which it should forward. It had 24 validators on 7 cores, at 25/s.

| Phase | Committed | Longest time without a commit, ms | p50, ms |
|---|---|---|---|
| Healthy | 150 of 150 | 291 | 265 |
| Three relays in turn stop for up to 1.5 s | 225 of 225 | 537 | 1,318 |
| Three validators drop what they should forward, 20 messages in all | 225 of 225 | 477 | 1,533 |
| Healthy | 150 of 150 | 447 | 1,207 |
| Two relays are killed | 225 of 225 | 340 | 198 |

No term ended. The second healthy phase shows that the machine's other load set the p50.
