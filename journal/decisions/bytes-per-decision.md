# Bytes per decision

**The goal was twice the capacity of release 0.3. This work misses it.** It cuts the traffic by a fifth or more on separate machines, to less than that of release 0.3, and saves little CPU time.

## The problem

On 64 VMs a decision took 630 to 710 KB, where release 0.3 took about 550. Nothing showed which messages those were.
The transport now counts them by kind, and `declog bench` reports the result as `traffic`.

## Where the bytes go

These are single runs of 10 s on 64 VMs, after the changes below. Release 0.3 sent 527 to 535 KB on the same VMs.
The floor is computed for the present formats of stored data, 31 remote readers and 63 peers.

| Kind | At 2,000/s: messages; KB | Offered 8,000/s | Floor, KB | The floor is |
|---|---|---|---|---|
| Pushes with a bundle | 18.3; 325 | 7.9; 330 | 304 | 8.9 KB of compressed items, the manifest and a proof |
| Pushes with a shard | 18.3; 50 | 7.7; 50 | 29 | The shard and its proof, without the attempt |
| Rationales for checkers | 0.2; 40 | 0.1; 45 | 40 | `f` copies |
| Shards of rationales | 1.9; 22 | 0.7; 23 | 22 | |
| Blocks and certificates | 5.9; 65 | 1.1; 40 | About 30 | Each attempt once, compressed |
| Ballots, pulls, reports and all else | 5.9; 3 | 2.6; 4 | 0 | |
| Total, with TLS and the clients' receipts | 50.5; 514 | 20.1; 501 | About 425 | |

The bytes are within a fifth of that floor. Pushes are three quarters of the messages.

## Kept

| Change | Gain by itself | Cost |
|---|---|---|
| A push omits the digests that its reader computes, and compresses the manifest | 444 to 408 KB in `BenchmarkDissemination` | A reader decodes the manifest before it can check its digest |
| A timely reader computes its shard, and a checker also its proof | 408 to 383 KB there | A cache miss now also delays that reader's shard |
| A panel with the fewest readers is drawn four times as often | With 6, 8 and 10 lagging validators and panels of 24: 26.8, 27.7 and 29.3 readers to 25.0, 25.6 and 27.0. A weight of 8 saved another 0.5 to 0.8 | With 8 lagging, the busiest validator reads 81% of the bundles instead of 75% |
| Rationales get a spare checker only after a late bundle | One copy in six, or 9 KB (computed) | The first bundle after a checker's failure waits for a poll |
| Polls for rationales follow the ledger's acknowledgements instead of the clock | With syncs of 500 ms on 16 simulated validators, 6.5 copies and 26 polls per bundle fell to 2 and none | A bundle whose offers are all lost waits 4 s instead of 1.5 |
| The fixed Huffman table for short texts, which [had been removed](evidence-path.md#tried-and-removed) | 9% of the rationales' bytes (computed from the earlier measurement). The total of stored bytes fell by 1% with 16 validators, and not measurably with 64 | A second kind of frame |

In `BenchmarkPanelSizes`, with eight delayed validators and three seeds, judge calls fell from 39.6, 36.7 and 36.0 to 38.2, 33.9 and 33.6. The p99 changed from 106, 157 and 158 ms to 126, 177 and 128.

All changes together were compared with commit 1a7d5ff0 in alternating runs.

| | | KB | CPU-ms | p50, ms | p99, ms | Rounds |
|---|---|---|---|---|---|---|
| 64 validators on 32 cores, 700/s for 15 s | Before | 601, 604, 607 | 35.3, 35.4, 35.7 | 331, 300, 264 | 912, 870, 949 | 325, 350, 386 |
| | After | 529, 531, 534 | 35.4, 35.5, 35.2 | 294, 272, 234 | 818, 916, 743 | 369, 378, 423 |
| 16 validators on 5 shared cores, 250/s for 12 s | Before | 196, 199, 199 | 15.6, 15.3, 15.1 | 336, 208, 177 | 1,054, 1,018, 735 | 315, 405, 450 |
| | After | 155, 157, 157 | 14.6, 14.8, 14.7 | 306, 227, 163 | 992, 1,031, 668 | 333, 399, 463 |

With 64 validators the CPU time is unchanged. The leader probably spends the saving on a tenth more rounds.

## Tried and removed

**A push without a bundle waits up to 25 ms for the next batch** (dd9a0c91). In `BenchmarkRounds` at 2,000/s, whose arrivals are evenly spaced, pushes fell from 63 to 39 messages per decision.
In two seeds the p50 went from 59 and 69 ms to 67 and 64, and the leader sent 4 and 18% more bytes. At capacity, batches are already large, so it would gain least where it matters.

## Not built

| Option | Why not |
|---|---|
| A push with only a shard names its attempt by the ID, which saves 18 KB | The shard could be verified only after the block is decoded, and would miss that block's sync |
| Homomorphic fingerprints instead of the rationales' checkers, which saves 40 KB | They do not show that the Merkle root covers a codeword, which the repair of a shard needs |
| Pooled buffers for pushes | About 1% of the CPU time by the profile, and the items share their memory |

## Wrong guesses

- A fifth fewer bytes would show as CPU time. In a profile of 16 validators, the transport has 9%. Beside zstd, SHA-256, signatures and the match of the domain, no step of receiving a push has 1%.
- Rationales cost the same under any load. On starved CPUs their timer sent `f+1` further copies of most bundles, for 113 KB per decision instead of about 45.

## Open

On the VMs, the garbage collector takes 4 to 5% of the CPU time, against under 2% in release 0.3. That is the price of the [smaller heap](validator-capacity.md), which was chosen on VMs with untouched memory. No run has compared both on warm ones.
