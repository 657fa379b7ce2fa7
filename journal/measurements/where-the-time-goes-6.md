# Where the time goes in version 6

The hardware and the method are those of [release 0.5's table](where-the-time-goes-0.5.md).

## Questions

One machine has neither real links nor hosts that lose CPU time, and cannot carry 2,000/s with 64 validators.

1. The prototype's load has no bursts. What is the limit under the arrivals of the reference load?
2. Which functions of evidence, storage and transport take a validator's CPU time at full size?
3. How far are the p50 and the p99 of version 6 from the limit on the same hosts, after each step, and what is the highest rate?
4. Do relays, the leader's wait for spare votes, its execution ahead and its handover pay on hosts that differ?

## First set: release 0.5 and the limit with bursts

A copy of the prototype replayed the schedule of `declog bench`, with its Zipf clients and its bursts of 10 to 300. One run each:

| | p50, ms | p99, ms | CPU-ms per decision |
|---|---|---|---|
| Release 0.5, built with only its version number raised | 524 | 1,254 | 44.7 |
| Prototype | 120 | 255 | 35.0 |
| Prototype with bursts | 112 | 206 | 35.9 |

So bursts cost the prototype less than its runs differ. Its client takes 1.1 CPU-ms for a proposal, and sends a burst of 300 in about 40 ms.

The profile was flat. The only waste outside the known list was the ingress's poll of the sizes of all pending bundles after each block: 1.2% of the CPU time, but a quarter of a finalization, which precedes each vote.

## Second set: ordered rationales

The code had ordered rationales, receipts with proofs, the ingress's trust in a client's scan and the leader's execution ahead. One run each at 2,000/s, in this order. The hosts lost 8% to 11% of their CPU time on average.

| Variant | p50; p99, ms | Round, ms | CPU time that the leader lost | CPU-ms | Judge calls |
|---|---|---|---|---|---|
| Default | 241; 602 | 21.7 | 10% | 43.5 | 31.6 |
| Prototype with bursts | 110; 204 | 11.9 | | 39.5 | |
| [Wider stage beside stragglers](../decisions/stragglers.md#version-6-validators-that-are-often-late) | 230; 474 | 21.2 | 9% | 43.9 | 37.4 |
| A batch of rationales with every block | 236; 534 | 22.7 | 7% | 43.8 | 31.7 |
| With every fourth block | 305; 564 | 26.0 | 22% | 38.9 | 31.7 |
| Default again | 167; 413 | 15.0 | 2% | 45.1 | 31.6 |
| Without ordered rationales | 601; 1,147 | 28.9 | 23% | 40.9 | 31.5 |
| 4,000/s offered, with only shards for stragglers | 2,479; timeout at 4 s, 64% committed | 47.8 | 2% | 42.4 | 36.5 |

- **Ordered rationales are the gain.** Without them a decision took 21 rounds, and with them 11, counted from the client's p50.
- **The leader's host sets the round.** The two default runs had the same leader. Its neighbours changed, and the p50 with them. We had expected the followers to matter most.
- The polls are gone: 47 messages per decision became none. The batches of rationales added 59, so the CPU time per decision did not fall.

## Third set: the leader's options

This set was noisier: the hosts lost 11% to 18% on average. One load generator lagged in most runs, by up to 2 s, so the table has the median generator's p99, which includes the first 5 s.
The code also had a cheaper ledger, the wider stage, relays, and a leader that always waits for spare votes.

| Variant | p50; p99, ms | Valid proposals that committed in 3 s | Round, ms | CPU time that the leader lost |
|---|---|---|---|---|
| Relays | 286; 588 | 100.0% | 28.3 | 16% |
| No relays; the leader changed once | 512; 1,286 | 100.0% | 62.3 | 12% |
| Prototype with bursts | 145; 279 | 100% | 16.1 | |
| Relays | 211; 446 | 99.9% | 20.5 | 1% |
| No relays | 217; 390 | 99.9% | 21.1 | 1% |
| Relays; a burst has 6 instead of 16 proposals per ingress | 200; 328 | 100.0% | 20.9 | 11% |
| Relays; no execution ahead | 194; 392 | 98.8% | 21.0 | 5% |
| Relays; no certificate ahead of the proposal | 407; 692 | 100.0% | 43.1 | 30% |
| Relays; a wait of half a round, only for votes | 292; 514 | 99.9% | 32.4 | 28% |
| Relays; no wait | 261; 664 | 100.0% | 24.8 | 22% |
| Relays, 3,000/s | 541; 1,074 | 99.9% | 60.5 | 27% |
| Relays, 4,000/s | 1,178; timeout | 86.1% | 96.7 | 27% |
| No relays, 4,000/s; the leader changed once | 2,251; timeout | 62.2% | 60.9 | 4% |

- **Relays did not shorten the round at 2,000/s.** Every 32nd round was direct, which pairs the samples. The time to a quorum with and without them was 21.6 and 19.5, 19.4 and 19.2, 16.1 and 15.7, 15.8 and 16.2, and 14.3 and 12.9 ms.
  They lowered the leader's traffic from about 155 to 60 MB/s.
- **The wait for spare votes did not pay.** We guessed that a quarter of a round would save a whole one. It always took its full 5 ms, and lowered the mean from 5.76 to 5.53 blocks.
- **A slow leader costs more than any option gains**, and it confounds these single runs. So the next step was its handover.
