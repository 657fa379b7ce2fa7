# The evidence path with a rationale on every vote

**The goal was half of release 0.3's CPU time per decision. This work misses it.** It removes most of what rationales cost the leader's link.
No form of batching saved 2% of the CPU time. Vector code did, and was removed because it was hand-written cryptography.

## The problem

Each simulated vote now has about 400 bytes of text, which compress to 64% alone and to 33% together. With them, a profile of 64 saturated validators on six cores had
5.1% in the ledger's acknowledgements of rationales and 2.2% in deriving their keys. The larger cost was in no profile: 32 digests are 1 KB per decision, beside an attempt of 415 bytes,
and the leader sends each block to 63 peers.

## Method

CPU figures compare groups of validators with different binaries inside one cluster, under the reference load and with a fixed block interval. Each is the trimmed mean of the validators' CPU time,
which leaves out the leader and the ingresses, and each comparison ran three times. The six AMD EPYC cores were shared with other work and often saturated, and runs differ by about 2%.

## Kept

### One digest for the endorsements of a sync (51b0c036)

| Option | Verdict |
|---|---|
| Digests of 16 bytes (reasoned) | Saves only half |
| No digest, and a signature on each bundle (reasoned) | A vote would no longer fix its text |
| A new field of the ballot (reasoned) | Version 3 would have ignored such a ballot, so a liar could prepare a block whose replay differs |
| **A statement with a rationale and no vote** | Every version's ledger already ignores it. Rejections, abstentions and lone endorsements keep their SHA-256 |

The simulator had 64 validators with panels, links of 400 MB/s, unlimited CPUs and 3,000 evenly spaced proposals. Three seeds, in simulated time:

| Proposals/s | Digest | p50, ms | p99, ms | The leader sends per decision, KB |
|---|---|---|---|---|
| 2,000 | Own | 99, 99, 99 | 141, 142, 143 | 96 |
| | Shared | 96, 96, 96 | 137, 137, 139 | 41 to 42 |
| 6,000 | Own | 218, 220, 225 | 316, 327, 329 | 78 |
| | Shared | 99, 99, 99 | 140, 141, 142 | 31 to 32 |

So that link carries about 12,700 decisions/s instead of 5,100 (computed). At 5,000/s, texts of 400 bytes now add at most 1 ms to p50 and p99, and 3.6 KB to the leader's 27.9.
On one machine of 32 cores, the bytes stored per decision fell from 295 to 318 KB to 222 to 224. CPU time there was 33.9, 40.9 and 70.5 ms against 32.9, 39.0 and 42.8, in overloaded runs on a contended host, which shows no gain.

The cost is 32 bytes per text in the bundle, no plain copy for a read without an index, and a list of leaves that a reader of an endorsement's text must check.
The same commit encrypts outside the loop, and derives the key from the SHA-256 of each item and one more byte, which shares the pass that verifies the item. That step fell from 2.2% of the profile to 0.1%.
Without tests and generated code, 421 lines came and 112 went.

### Acknowledgements by root (c63fa444)

Only the checkers repeat a bundle's record; the other holders send 35 bytes instead of 85, which the ledger reads without a decoder. Its share of the profile fell from 5.1% to 2.0%. 72 lines came and 15 went.

### Authors read their own ledger (0ce63637)

A bundle took 63 offers and 63 confirmations, and 126 more messages per poll once rounds were slow. It now takes the offers alone. That gain is counted, not measured.
The first poll waits for six blocks or 1.5 s, so just after eight of 64 validators stop, the slowest text is durable after 1.8 s instead of 1.2, in simulated time. 38 lines came and 12 went.

## Tried and removed

| Change | Cluster | CPU time | Commit |
|---|---|---|---|
| Readers acknowledge at once, and unpack and authenticate a block's bundles in batches of 16 | 32 validators of one core | +0.7, +2.2, -1.5% | 818c7c9f |
| The same | 24 with four threads | +0.4, +0.9, +0.8% | |
| Pushes decoded without reflection | 64 at 120/s | +2.6, -0.5, -2.3% | 4bba3423 |
| That, and a fixed Huffman table for short texts: 1.1 us and 231 bytes instead of 5.8 and 259 | The same | -1.1, -1.1, -3.1% | 379a36b3 |
| Small shards of rationales verified on the loop, and each checked record decoded once per block | 64 at 20/s | -0.5, -1.1, +0.1% | None |
| Ed25519 batches in eight lanes of AVX-512 IFMA: 43 signatures in 333 us instead of 872, and 16 in 175 instead of 331 | 64 at 60/s | **-8.4, -9.8, -7.8%** | f1e18969, f3b62b62 |
| SHA-256 of 16 shards at a time, and GFNI with fixed matrices: coding 14 KB in 22, 22 and 46 us instead of 64, 71 and 72 | Not compared | About -2% (computed) | 6b6f4775 |

The last two were several hundred lines, partly assembly. A mistake in the first could accept a forged signature, whatever its differential tests show, and the project keeps its cryptography in maintained libraries.
One of our two kinds of host lacked the instructions anyway. A library with such batches would be worth adopting.

**Fewer frames.** Holding all pushes for 80 ms, in a second cluster of 24 beside an unchanged one, gave 21.1, 24.4 and 25.4 CPU-ms per decision against 24.1, 27.6 and 28.1.
But it had 20 to 36% fewer blocks, and a median latency 1.4 to 3.2 times as long, so that is a trade and no measure of the frames. Pushes already wait for their ballot once it averages three of them.
At 2,000/s an ingress has fewer than two per round, and [waiting for the ballot](batching.md#pushes-that-wait-for-their-ballot) made shards miss their fsync.

**Arrays per block** were not built. Records, tasks and their maps are about 3% of the profile in all, so arrays could save only a part of that.
**Pooled buffers for pushes** were not built either. Their allocation and page faults are 1.3%, and manifests and uncompressed items share their memory, so no one place knows when they are free.

## A flood on full links

`TestFloodOnFullLinksCausesNoPullStorm` failed with 1 of 48 seeds, and pulls were thought to compete with new pushes. A trace showed no push at all from 4 to 8 s.
Admission had let in about 7 s of link time during the first 2 s, 30% of those pushes were dropped, and it then closed. Limiting repairs to one per 32 pushes in transit left the goodput at 86 to 99% in 24 seeds,
against 89 to 98% in 12, and was not kept. With the single admission controller at 4a33aefb, all 48 seeds pass.

## Wrong guesses

- Cold caches explain the distance from the microbenchmarks, so stages over a batch would close it. They gained nothing, probably because a busy validator already finds several messages at each wake-up.
- Page faults, at 4 to 10%, call for pools. They look like the first growth of the heaps: a validator had collected only seven times in a run of 23 s, and had released 2.5 MB.

## Roofline

The floor is 8.4 CPU-ms per decision, of which readers take 4.9. Saturated on one machine, the best run above took 32.9. A late profile of 64 validators, with the vector code:

| Work | Share | Why it stays |
|---|---|---|
| Transport | 18% | Half is the kernel and TLS, for over 600 KB per decision. Rationales are about 90 KB of that (computed), two thirds for their checkers |
| Unpacking: zstd, SHA-256, manifest, cache | 7.3% | Each of 32 readers must read and verify the bundle |
| Judge, check and encryption | 8.3% | The same |
| Parsing the change and matching its domain | 3.2% | The same |
| Signatures of clients and attestors | 1.9% | A reader must not judge a forged attempt |
| Handling pushes on the loop | 2.7% | |
| Packing and coding, at the ingress and the checkers | 2.2% | |
