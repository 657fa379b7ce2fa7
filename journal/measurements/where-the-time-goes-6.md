# Where the time goes in version 6

The hardware and the method are those of [release 0.5's table](where-the-time-goes-0.5.md).

## Questions

One machine has neither real links nor hosts that lose CPU time, and cannot carry 2,000/s with 64 validators.

1. The prototype's load has no bursts. What is the limit under the arrivals of the reference load?
2. Which functions of evidence, storage and transport take a validator's CPU time at full size?
3. How far are the p50 and the p99 of version 6 from the limit on the same hosts, after each step, and what is the highest rate?
4. Do relays, the leader's wait for spare votes, its execution ahead and its handover pay on hosts that differ?
5. Where do the 9 ms between a leader and its followers pass, and which changes of scheduling shorten them?
6. Do the hard cases hold at full size: slow judges, readers and gates, overload, faults, regions and larger committees?
- What fills the heap with slow judges and with readers, and who is saturated when everything runs at once? One machine cannot hold 64 validators with that backlog.
- Does a change of the epoch at 2,000/s leave a proposal undecided? What limits 128 and 256 validators?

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

## Fourth set: commit 50095715 beside the limit

This code had the leader's handover, the earlier wait for stragglers again, and relays only while they measure faster. The hosts lost 4% of their CPU time on average, and some lacked AVX-512.
The runs had a p50 of 213, 228 and 201 ms and a p99 of 390, 416 and 368 ms. At 3,000/s those were 294 and 560 ms, and at 4,000/s 461 and 920 ms. The limit is the prototype with `--omitted-work`, in three alternating runs.

**A decision takes about 10 rounds of 20 ms, and the limit is 9 rounds of 11.6 ms. The count of rounds is solved. Their length is not, and half of a round passes between the leader and its followers.**

| Medians at 2,000/s | Version 6 | Limit | Ratio | Target | Release 0.5, one run |
|---|---|---|---|---|---|
| p50, ms | 213 | 103 | **2.1** | 1.5 | 527 |
| p99, ms | 390 | 144 | **2.7** | 2 | 867 |
| p99 beside the prototype with bursts, one run | 390 | 184 | 2.1 | | |
| Round, ms | 20.6 | 11.6 | 1.8 | | 23.9 |
| Validators' CPU-ms per decision | 45 | 39 | 1.2 | | 47 |
| Client's CPU-ms per proposal | **5.0** | 1.4 | | 4.5 | 6.6 |
| KB sent per decision | 618 | 888 | 0.7 | | 570 |

### Phases

From the first run. The last three columns rank the machines by their mean. All values are in ms, and the first two columns are upper bounds of histogram buckets.

| Phase | Typical | Slowest 1% | Half of the machines | 90% | Last |
|---|---|---|---|---|---|
| The ingress validates and codes | 1.2 | 23 | 2.0 | 7.1 | 30 |
| It waits for its next ballot | 6.7 | 32 | 8.2 | 10 | 16 |
| From the ingress until a quorum has stored the evidence | 108 | 215 | 109 | 116 | 138 |
| **From the ingress until the receipt** | **215** | **362** | 199 | 213 | 230 |
| One round | 23 | 45 | | | |
| Within it: until the ballot of one of the first recipients | 16 | 32 | | | |
| Until a quorum's ballots | 19 | 38 | | | |
| A voter verifies the certificate and finalizes | 1.0 | 5.7 | 1.1 | 1.7 | 2.7 |
| A voter executes the parent, during its sync | 1.7 | 11 | 1.9 | 3.3 | 6.0 |
| A voter's whole vote | 2.4 | 45 | 2.7 | 8.2 | 36 |
| The leader executes ahead | 9.5 | 27 | | | |

Of the decisions, 3% took four blocks, 44% five, 49% six and 4% more.

### What the machines did

| Share of the time | Mean | Half | 90% | Last | Leader |
|---|---|---|---|---|---|
| Computing, in the validator | 35% | 35% | 41% | 50% | 46% |
| Sending, in the tunnel and other processes | 15% | 15% | 18% | 26% | 26% |
| Waiting for the disk | 2% | 2% | 3% | 3% | 2% |
| Waiting for a CPU that a neighbour holds | 5% | 1% | 15% | 43% | 4% |
| Idle, waiting for the next block or message | 43% | 46% | 52% | 55% | 21% |
| The single loop is busy | 33% | 31% | 47% | 66% | 62% |

### Why the last were last

- **Slower machines.** The five slowest voters lost 25% to 43% of their CPU time. Few decisions needed them.
- **Bursts.** Proposals in bursts of 100 or more had a p50 of 293 ms and a p99 of 425 ms, and single ones 199 and 311 ms.

### What stands in the way

- **The leader's turnaround.** A timely ballot arrived 15.0 ms after the proposal on average. The voter accounts for about 4 ms and the round trip for 2.
  The other 9 ms are not divided yet. They hold the leader's 63 sends of 131 MB/s through the tunnel, the follower's decoding, and the wait of the ballots for a leader's loop that is 62% busy and also handles evidence.
  The prototype orders on a goroutine and connections of its own, which version 6 still lacks.
- **The execution ahead moves time and does not remove it.** Without it, one run had a p50 of 194 ms, a p99 of 361 ms and a round of 20.0 ms. Its quorum came after 14.8 ms instead of 17.1 to 18.6, and the proposal 4.8 ms after the certificate instead of 1.5.
  So the second execution appears to compete with the leader's sends. The third set showed no gain either. Unless alternating runs find one, the second ledger should go.
- **The handover did not help on these hosts.** In the second run, two leaders resigned in turn, and that run was the slowest. No run had a leader that stayed slow, so its gain on separate machines is not shown.
- **At 4,000/s,** a round took 44 ms, a voter's execution 8.3 ms and its finalization 4.3 ms, while 28% of the CPU time was idle. That is one run on good hosts. The earlier sets did not hold that rate.
- **Slow judges** no longer leave proposals undecided in 45 s, but the p99 beyond their time was 7.2 s, with rounds of 35 ms, 57 CPU-ms and 1.9 GB. One generator lagged by 2.5 s.

## Fifth to eighth set: the round, and the hard cases

[The timeline of a round](../decisions/round-timeline.md) divides the 9 ms, and has each option's gain by itself. These runs followed the code as it changed, each set on other hosts:

| Code | Main job: p50; p99; round, ms | Limit on those hosts | Other runs |
|---|---|---|---|
| The fourth set's, with varied scheduling | 186; 351; 17.3 | 121; 179 | |
| Spare processors and shared flushers, with further ballots varied | 167; 324; 16.2 | 137; 219 | At 4,000/s, 87% within 3 s |
| The earlier lookahead, the salt and the frozen ledger | 171; 471; 15.2 | | Slow judges: 2.7 s beyond their time, with a spool that refused the small disks. Regions: 923; 1,327 ms |
| Tallies in `Prepare`, the spool and the new admission | 133; 311; 12.1 | | Slow judges: 2.3 s. At 4,000/s, 98.7% within 3 s. At 12,000/s, 2,370/s within 2 s |

## Ninth and tenth set: commits 14386a94 and 9e877e5e

[Performance](../../docs/reference/performance.md#the-main-job) has every run. The ninth set has the busy hosts, and the tenth the quiet ones. The two commits differ in the product only by the window across regions.

**On quiet hosts a decision takes about 10 rounds of 13 ms, and the limit is 9 rounds of 11 ms. The tail is now the load generators' and the bursts'.**

| Medians at 2,000/s | Quiet hosts | Limit | Ratio | Busy hosts | Limit | Ratio | Target |
|---|---|---|---|---|---|---|---|
| p50, ms | 142 | 96 | 1.48 | 222 | 143 | **1.55** | 1.5 |
| p99, ms | 312 | 127 | **2.5** | 691 | 211 | **3.3** | 2 |
| Round, ms | 13.2 | 10.9 | 1.2 | 21.7 | 15.4 | 1.4 | |
| Validators' CPU-ms per decision | 47 | 36 | 1.3 | 45 | 38 | 1.2 | |
| Client's CPU-ms per proposal | 4.4 | 1.3 | | 4.5 | 1.4 | | 4.5 |

### Phases

From the second run on the quiet hosts, which had the worst p99. The columns are those of the fourth set.

| Phase | Typical | Slowest 1% | Half of the machines | 90% | Last |
|---|---|---|---|---|---|
| The ingress validates and codes | 1.2 | 27 | 2.1 | 5.0 | 164 |
| It waits for its next ballot | 6.7 | 38 | 7.6 | 11 | 24 |
| From the ingress until a quorum has stored the evidence | 76 | 181 | 74 | 86 | 139 |
| **From the ingress until the receipt** | **128** | **256** | 130 | 150 | 186 |
| One round | 13.5 | 27 | | | |
| Within it: until a quorum's ballots | 11 | 23 | | | |
| A voter finalizes | 0.7 | 4.8 | 0.8 | 1.2 | 2.1 |
| A voter executes the parent, during its sync | 0.7 | 8.0 | 0.8 | 1.5 | 5.7 |
| A voter's whole vote | 1.7 | 27 | 2.2 | 5.6 | 73 |
| The leader executes ahead | 5.7 | 19 | | | |

| Share of the time | Mean | Half | 90% | Last | Leader |
|---|---|---|---|---|---|
| Computing, in the validator | 37% | 36% | 42% | 49% | 46% |
| Sending, in the tunnel and other processes | 16% | 16% | 19% | 27% | 27% |
| Waiting for the disk | 2% | 2% | 3% | 3% | 1% |
| Waiting for a CPU that a neighbour holds | 3% | 2% | 9% | 24% | 1% |
| Idle, waiting for the next block or message | 42% | 42% | 52% | 58% | 25% |
| The single loop is busy | 36% | 33% | 51% | 96% | 67% |

### Why the last were last, and what stands in the way

- **Clients.** In that run one generator lagged by 182 ms and had a p99 of 900 ms, and the median one 272 ms. A burst of 300 takes 1.3 CPU-seconds on its generator, and the prototype's client a third of that.
  Proposals in bursts of 100 or more had a p50 of 210 ms, and single ones 131. The median generator's p99 was 276, 272 and 253 ms in the three runs, which is still 2.1 times the limit.
- **A slow first leader.** On the busy hosts it lost 31% and 32% of its CPU time in two runs, and resigned only after 4 and 10 s. In the second of them the p50 then fell from about 280 to 175 ms.
- **At 4,000/s the slower processors are full.** In the eighth set, a quarter of the validators had under 20% of their CPU time idle and loops over 80% busy, and lacked the bundle for half of their verdicts.
  The profile is flat: hashing takes 10%, system calls 8% and the collector 10%. The ledger's work has left the critical path, but has not shrunk.
- **Slow judges fill the memory.** At the budget of 2 GB the collector took 16% of the CPU time, and 30% with gates and readers. Rounds took 38 and 58 ms.
  Four hosts that lost a quarter to a half of their CPU time got over three quarters of their bundles seconds late. A proposal that needs them is widened, and pays a second judge time.
  What fills the heap at full size is not profiled. On one machine, the API's waiting calls were the largest part.
- **The new admission throttled a distant cluster**, exactly as the earlier one had. Its open window grew by one burst per 25 ms of round trip, up to four, which covers 1,280 permits, and 2,000/s need 1,900.
  On the busy hosts, with two changes of the leader at the start, the p99 exceeded the timeout of 4 s. With one burst per 10 ms, refusals fell from 1,423 to 155 and the p99 from 2,338 to 1,629 ms on the quiet hosts, in one run each.
  The old admission had 1,327 ms. The last seconds of the run had about 1,200 ms, so the start is what remains (V6-200).

In the run with real faults, the two reading generators reported a rolled-back log once, at their start. That was a mistake of the method: the preceding run had used the same log ID, and left its pin in their directories.

## After the hard cases: five sets of hosts

Each set is a new cluster, so only the ratios within a set compare. The runs of the slow judges took 80 to 130 s, except in the last set, where they took 5 minutes.

| | 4b694c0c | f425ffe4 | f8df94b8 | 9337deb5 | e67514d3 |
|---|---|---|---|---|---|
| CPU time lost to neighbours | 6% to 7% | 5% to 8% | 4% to 7% | 5% to 6% | 6% to 14% |
| The limit: p50; p99, ms | | 98; 133 | 97; 132 | | 121, 106, 116; 176, 152, 179 |
| The limit with bursts | | 107; 174 | | | 149; 255 |
| 2,000/s | 173; 341 | 182; 352 | 168, 154; 306, 274 | | 148, 195, 143; 278, 750, 304 |
| Ratio of the p50; of the p99 | | 1.9; **2.6** | 1.7, 1.6; **2.3, 2.1** | | 1.3; 1.7 |
| 4,000/s: committed; p99, ms | 99.9%; 820 | 100%; 833 | | | **99.8%; 1,604** |
| 12,000/s: answered within 2 s; p99 of refusals, s; no answer | 3,573/s; 2.3; 8,333 | 4,210/s; 1.1; 1,071 | | | 3,602/s; **2.7; 18,223** |
| Slow judges: p99 beyond their time, s; GB | 5.9; 2.0 | 1.48; 1.6 | 1.07; 1.5 | | **1.59**; 1.7 |
| Everything at once: the same | Over 25; 2.0 | 1.83; 1.7 | | | **4.4**; 2.0 |
| Three regions: p50; p99; the limit's, ms | | 880; 1,282; 824; 990 | | | 918; 1,360; 999; 1,299 |
| Slow agents and a change of the epoch: undecided | | | 5.7% | 11% | None at 1,200/s |

The main job meets both ratios only in the last set, and mostly because busier hosts slowed the limit more than declog. Its own p99 stayed near 300 ms in all sets.
The overload and the run with everything at once were worse in the last set than in the second. The hosts were busier, the admission and the pacing of reads had changed, and the run was three times as long. No run separates these causes.
With everything at once, the first set had two reading generators, and the later ones four.

### Phases

From the third run of the last set. The columns are those of the fourth set.

| Phase | Typical | Slowest 1% | Half of the machines | 90% | Last |
|---|---|---|---|---|---|
| The ingress validates and codes | 1.4 | 45 | 3.2 | 19 | 39 |
| It waits for its next ballot | 8.0 | 32 | 8.9 | 14 | 31 |
| From the ingress until a quorum has stored the evidence | 76 | 128 | 71 | 95 | 109 |
| **From the ingress until the receipt** | **128** | **256** | 138 | 159 | 165 |
| One round | 13.5 | 23 | | | |
| A voter's whole vote | 2.4 | 64 | 3.2 | 15 | 49 |
| The leader executes ahead | 3.4 | 9.5 | | | |

| Share of the time | Mean | Half | 90% | Last | Leader |
|---|---|---|---|---|---|
| Computing, in the validator | 38% | 38% | 43% | 47% | 36% |
| Sending, in the tunnel and other processes | 15% | 15% | 19% | 24% | 24% |
| Waiting for the disk | 2% | 2% | 3% | 3% | 1% |
| Waiting for a CPU that a neighbour holds | 9% | 3% | 28% | 47% | 0% |
| Idle, waiting for the next block or message | 35% | 37% | 47% | 55% | 38% |
| The single loop is busy | 42% | 40% | 61% | 76% | 40% |

### Why the last were last, and what stands in the way

- **Slower machines.** The five slowest voters lost 25% to 47% of their CPU time.
- **Bursts and clients.** Proposals in bursts of 100 or more had a p50 of 202 ms, and single ones 130. The p99 of 750 ms came with one generator that lagged by 475 ms, and the median generator had about 440 ms.
- **The leader's processor.** In the second set, one leader gave rounds of 17.7 ms and another 13.9 ms, under the same load.
- **About 4,100/s fill the processors.** The profile is flat, at 31 CPU-ms per decision.
- **Slow judges' votes arrive one at a time**, which makes rounds of 29 ms, and 56 ms with claims. The heap was [a leak](../decisions/heap-of-a-backlog.md), and the collector now takes 8% to 9%.
