# The waits in a round

[Later work on separate machines](short-rounds.md) shortened the wait for stragglers, and filled the log with zeros.

## Problem and method

With 64 validators on 32 cores at 20 proposals/s, a commit took 545 to 571 ms, although a certificate took 14 to 19 ms.
Validators now keep a [trace of steps](../../docs/reference/benchmarks.md#steps). It showed rounds of 92 to 98 ms, and 5.5 of them per decision.

The figures are from `declog bench --validators 64 --timeout 3s` for 5 or 6 s, on a VM with 32 cores of a shared host. Variants ran in rotation, three times.
Runs at 20/s have only about 100 proposals, so their p99 is their maximum.

## Kept, each by itself

| Change, in this order | p50 at 20/s, ms | Cost |
|---|---|---|
| None | 571, 566, 545 | 344 to 447 CPU-ms per decision |
| [Irrevocable blocks](irrevocable-blocks.md) | 468, 470, 454 | See there |
| No pacer | 130, 129, 129 | 684 to 696 CPU-ms, so 14 cores instead of 7. About 70 lines less |
| A certificate that signs receipts is sent at once | 118, 115, 115 | One more message per follower in such a round |

- **The pacer** made a round up to five block intervals long. At 700/s rounds take over 60 ms by themselves, which is more than its 41 ms, so it saved CPU time only where that was free.
  The runs at 700/s without it were cut off by a time limit, so that is inferred. At 300/s without it, p50 was 169 to 230 ms, at 73 to 77 CPU-ms.
- **The early certificate** first applied to every round. In the simulator's flood on very slow CPUs, goodput then fell from 32 to 30 decisions/s. It is now sent only in rounds below 1.5 block intervals, which gives 33 to 34.
- **The wait for deciding ballots.** After 59 votes, the leader waits for up to a quarter of the round if an attempt's stage lacks its threshold plus one, or a lineage minimum.
  Liars can thus lengthen a round by a quarter. The share of decisions that missed a round, at 100/s with an interval of 10 ms:

  | Variant | Missed a round |
  |---|---|
  | 59 votes | 13%, 19%, and 73% in a run that the host starved |
  | And a spread order of broadcasts | 20%, 15%, 19% |
  | And the wait | 3%, 6% |

  The host took much of the CPU time in that series, so its latencies rank nothing. The one quiet run of the final rules had p50 107 ms at 20/s, and p50 117 and p99 254 ms at 100/s.
- **Widening on a quiet log (V4-23).** A validator requests a heartbeat when a widening timer is due. In the simulator, a widened decision took about 2.2 s, and now 0.5 to 1.0 s.
  Three of 32 still took 2.2 to 2.6 s. An attempt's block after an idle interval has too few ballots to advance the ledger's clock, so that interval counts toward the stage's age. That needs a new rule of the ledger.

## Dropped

| Change | Result |
|---|---|
| A ballot for new attempts between two votes, without a sync | 117, 118, 117 ms against 118, 115, 115. The wait for a ballot fell by 1 ms |
| A block interval of 10 ms on one machine | 112, 140, 117 ms against 144, 119, 113, for up to a fifth more CPU time. Rounds then take 16 to 20 ms |
| Waiting for only 48 votes, at 300/s | Rounds 7% shorter, but 90% of the decisions missed one: 189, 182, 199 ms against 172, 169, 241 |
| A spread order of broadcasts | No gain, as above. The wrong guess was that the last recipients share a panel |
| Direct I/O for the write-ahead log | A microbenchmark of 64 pairs of syncs fell from 6.2 to 4.4 ms. In the cluster the sync took 7.3, 6.5, 6.1 ms against 6.6, 8.1, 6.5, and reads would miss the page cache |
| A log filled with zeros beforehand; one write for both copies in the safety file | No gain in that microbenchmark: 6.7 to 7.2 ms, and 6.0 to 6.7 ms |

## Syncs

A vote already waits for one sync time: the log's and the safety file's run in parallel, and a ready rationale shares the log's. They took 6.3 and 5.4 ms, and the vote 6.4 ms.
One file for both would save about 1.5 ms by the microbenchmark. But the safety file must survive the loss of the data directory.

## Roofline

A decision takes half a round until its ballot, and four rounds. At the interval of 20 ms, the ingress needs about 95 ms, and the client 13 ms more.
A round costs about 280 CPU-ms, or 9 ms of all 32 cores, so this machine's floor is about 55 ms until a round needs fewer signature checks and wake-ups.

**Pipelined blocks were not built.** By calculation, they would save up to a round for the first wait and one per missed ballot, so 100 to 200 ms of the p99 across regions.
They would change the rules for votes, finality, irrevocability and recovery. Where CPU time binds, they would add rounds.
