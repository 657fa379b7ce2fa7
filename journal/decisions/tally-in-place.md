# Tallying in place

## Problem

On 64 VMs at 2,000 proposals/s, `Execute` and `Prepare` of release 0.5 took 12% of a follower's CPU time. Slow judges doubled that.
With version 6 at 4,000/s, `Execute` took 12 ms per block and half of the loop. Evaluations that decided nothing were a third of it.

`Prepare` copied each vote table that a block changed, and `Execute` copied it back. With slow judges a block changes about a thousand proposals by one vote each, so that was two copies per vote.

## Method

`go test ./internal/protocol/ledger -run '^$' -bench SteadyLoad -benchtime 3x`, on four cores of a busy 32-core AMD EPYC host. The variants alternated three times.
Figures are microseconds per proposal at one validator, for all three runs. The host's speed varied by 30% and more between runs, so differences below 10% show nothing.
All variants of one table gave the same snapshot digest, unless their test logs differed.

## Tallies

Each row is on top of the last. The first already has deferred votes.

| Change | Fast judges: `Execute`; `Prepare` | Slow judges | Stragglers |
|---|---|---|---|
| Before | 18.5, 19.1, 39.9; 6.9, 6.9, 12.4 | 36.3, 41.7, 52.2; 29.9, 33.1, 42.1 | 43.9, 49.8, 118.6; 19.5, 22.8, 46.4 |
| `Prepare` only groups the statements, and `Execute` updates the tables | 18.5, 18.7, 24.6; 3.7, 4.0, 4.3 | 45.7, 63.2, 72.7; 7.6, 9.9, 11.6 | 45.2, 45.3, 62.0; 7.9, 8.0, 9.6 |
| Tables are loaded 32 at a time, and the fields of a vote are adjacent | 20.0, 22.4, 73.7; 4.3, 4.3, 14.5 | 37.7, 45.3, 49.7; 8.4, 10.0, 11.4 | 45.1, 47.3, 47.8; 8.0, 8.5, 9.0 |
| A proposal keeps its variant keys | 18.3, 18.6, 21.9; 4.3, 4.4, 4.4 | 39.9, 46.7, 69.6; 9.1, 10.4, 14.6 | 38.1, 40.6, 47.2; 7.3, 7.7, 9.6 |
| All of the next table | 14.7, 15.3, 19.2; 3.7, 4.0, 4.7 | 35.6, 39.4, 41.3; 9.4, 10.5, 11.1 | 30.3, 30.6, 33.2; 7.2, 7.2, 7.8 |

By the medians, both stages together fell by 25% with fast judges, by 33% with slow ones and by 48% with stragglers. `Execute` alone, which runs on the loop, fell by 20%, 5% and 39%.
The stateless checks rose by about 1 us, for the variant keys.

**The first step alone made the loop slower** with slow judges, because it moved the tally there. The cost is cache misses: the old loop that loaded all tables first read about 1 MB, and evicted the earliest before their use.

## Evaluations

The plan was to evaluate only at thresholds, but the ledger already did. A proposal has 2.1 evaluations with fast judges, about 3 with slow ones and about 5 with stragglers, a third of them for widening timers.
So each evaluation was made cheaper instead. These runs have stragglers. `Prepare` did not change, so the ratio of the two stages removes the host's speed.

| Change | `Execute` | Median ratio to `Prepare` |
|---|---|---|
| Before | 32.2, 43.4, 44.4 | 5.10 |
| The lineages' timeouts are computed once per block | 33.8, 41.7, 43.5 | 4.98 |
| A sum of weights reads one word, with up to 64 validators | 28.9, 31.4, 40.8 | 4.68 |
| Valid voters are found on the rows' bitmaps | 31.7, 38.3, 38.4 | 4.72 |
| Proposals are loaded 32 at a time before their evaluation | 30.7, 32.8, 36.0 | 4.47 |
| Variant keys are hashed with the stateless checks | 29.9, 32.2, 33.3 | 4.35 |
| A durable batch takes one allocation, and is encoded without reflection | 27.5, 30.4, 31.5 | 4.21 |

The third change shows no gain here. It was kept because that function had 6% of `Execute` in the overloaded VMs.

## What stands in the way

Decoding, the stateless checks and both stages now take 27 us per proposal with fast judges, or 1.7 CPU-ms over 64 validators on this host, without signatures.
On 64 VMs at 2,000/s, `Execute` fell from 10.6% to 8.3% of the followers' CPU time, and `Prepare` from 2.4% to 1.3%. At 4,000/s they fell from 16.3% to 8.8%, and from 4.6% to 1.8%.
Those are single profiles, with other changes between them. At 43 CPU-ms per decision, the two stages still take about 4 CPU-ms there, **twice the floor of 2**.
The profile is flat. In `Execute`, the entry's encoding and hashes take a sixth, admission an eighth, and the tally a sixth. Five maps by digest cost one cache miss each at the admission and again at the end.
A burst is still executed by one core. Encoding and hashing entries beside the evaluation could gain at most that sixth, and was not built.
