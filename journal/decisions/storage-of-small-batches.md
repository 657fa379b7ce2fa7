# Storing and reading many small batches of rationales

[rationales.md](../../docs/internals/rationales.md) describes the result, and [ordered-rationale-batches.md](ordered-rationale-batches.md) how a batch becomes durable. This page has what follows.

## The problem

Release 0.5 made at most 256 bundles durable per second. Version 6 makes up to 64 per two blocks, about 3,000 per second at 2,000 decisions/s. Reading the code showed five costs that followed that count.

| Part | Release 0.5 | At the new rate, computed |
|---|---|---|
| A segment's header lists each bundle | 1,900 bundles | 16,000 or more. Every archived read of an entry or block fetches the header, and 32 are cached |
| 256 bundles of one author end a segment | Every 64 s | Every 5.5 s, whatever `segment_bytes` says |
| The repair queue is a list, searched for each repair | 4,000 elements after a start | 45,000, so 10^9 comparisons on the loop |
| A reader tries the author's bundles that were pending with the proposal | Up to 64 for a judge of 16 s | Up to 750, each restored from 22 shards |
| 2,048 unsealed bundles per author | An hour without a seal | 44 s |

## What changed

`BenchmarkSealRationales` builds one validator's segment with 16,000 bundles of 7,000 bytes, for 64 validators. Each format ran three times, one after the other, on four busy cores.

| | Listed in the header | **Listed in stripes** |
|---|---|---|
| Header | 949,466 bytes | 2,113 bytes |
| Object, per bundle | 320.8 bytes | 321.2 bytes, of which the shard has 319 |
| Hot window, per bundle | 630 bytes | 630 bytes |
| Time per bundle | 3.7, 4.4 and 5.2 µs | 4.0, 5.0 and 3.6 µs |

So the archive costs the bytes of the texts, and sealing about 0.4 CPU-ms per decision for all 64 validators. The stripes gain no time there. They keep the header small for all other reads.

- **The ballot names the root,** so a reader restores one bundle. It searches the lists backward from the entry, in ranges of blocks that double, because the last votes decide. The usual case fetches the header, one stripe and the shard.
- **The repair queue is first in, first out,** and a bundle enters it only if the store has no recent shard with its root. The holder no longer tracks what became durable.
- **256 repairs run at once,** beside those of evidence. With 8, and then 16, `TestShardRepairOverlapsRoundTrips` missed its 12 round trips as soon as its votes had texts.
- **`history_complete` ignores the last 5 s** of bundles. At this rate a slow validator always has a late push, so [V5-431](../bugs/v5-431-withheld-shards-keep-history-incomplete.md) would have needed no liar.

## Options that were not built

| Option | Why not |
|---|---|
| One hot record per block for all its shards, without proofs | It would halve those 630 bytes. But a shard is synced before its block is known, and peers ask for it by root and with its proof |
| A Bloom filter per stripe in the header | 2 bytes per bundle make the header 20 times as large. A reader has already read the same range of blocks for the certificate |
| No list in the ledger: derive the durable batches from the blocks | The sealer would repeat the ledger's count of acknowledgements, across the start of a segment |
| The durable batches in each checkpoint | Every receipt would grow, and every verifier would change |
| A longer interval of batches while no segment is sealed | Release 0.5 did that. Now the limit is 8,192 per author, and texts then go inline. That keeps the latency and loses no text, but limits the rate after 3 minutes at peak load |

## Finding an inline text

The first reader scanned the blocks for all ballots of the voter. It was deleted once certificates had each ballot of a repeated vote, because those carried the ciphertexts.
That was a leak, found while the promises were compared with the new design: a proposer or reviewer has the evidence, and so the key. Such a client could have read texts without the reader role, and after a redaction. No test had failed.

| Option | Result |
|---|---|
| Salt all evidence | Each vote would wait up to two rounds for the final salt, and pushes could not be abbreviated |
| Withhold the ballots of redacted entries | The same ballot is in the certificates of other entries, and it does nothing about the roles |
| **Sign the digest of the ciphertexts, and give clients only that** | Chosen. Certificates also stay small. The scan of the blocks came back, now for one known ballot |

A vote that is repeated after the loss of a disk has two digests, and one of them may have no text. `ListRationales` returns one reference for both, and a validator answers either with the durable text. So no client needs a second request.

## A departed validator's queue

The design assumed that a departed validator has nothing to disperse, because no vote counts before its text is durable. That holds only from version 6 on. Its queue can still have converted texts, or texts whose votes release 0.4 has sent.

| Option | Result |
|---|---|
| Keep the old disperser and its acknowledgements for that case | About 800 lines, and a second way to become durable |
| The successor fetches the queue | One lying successor could lose the texts. Release 0.5 needed `t+1` confirmations |
| **`2f+1` members order the texts, and `f+1` confirm it** | Chosen. It costs 11 copies with 64 validators, once |

A member's bundle then has bytes of another validator. A wrong length there would break the framing of the member's own texts, and an equal tag would hide one. So each record is wrapped in a section of its own.

## What the simulator found

Most simulated votes had no text before. Now each has one, and the final checks read every text through another node.

| Finding | Cause | Fix |
|---|---|---|
| One of 1,000 seeds left a proposal pending for over 100 s | An author lost its disk with a deferred endorsement, and then rejected. It seemed to owe a verdict, which extended the deadline | A deferred endorser owes none |
| A returning validator exceeded its hot window by 15% | Its sealer repaired the shards of sealed segments into the window. The first guess, the repair of unsealed bundles, changed no byte | With a full window it rebuilds the object from the others' objects. The peak is then 11% |
| An upgrade did not wait for a departed validator, in most runs | The search of other authors' bundles also matched their equal texts. Nothing was lost | It reads only their wrappers |
| A hot text was unreadable just after a seal, and would have been in any outage of the object stores | The reader needed the archive's list to find a bundle | It then asks the hot windows for the root in the ballot |
| A removal waited for ever for a departed validator, on real processes | The conversion looked for votes of version 6 by their heights, which those bundles lack | It skips the blocks of version 6 |
| Every start began with inline texts | Its short terms counted as failed | The author also needs 2 s without a durable batch |
| [V6-30](../bugs/v6-30-deleted-spare-segment.md) | Other timing let a seed delete the spare segment | See there |

Two scenarios failed although the system was right. `TestSlowEvidenceDoesNotChangeTheLeader` assumed that 60 random requests fill some ingress, which also failed with 1 of 39 seeds in release 0.5. It now adds 32 requests for one ingress.
`runUntilPruned` returned while the same seal was still deleting further segments.

**Not fixed.** A validator whose window has overflowed executes all missed blocks before it evicts. In `TestSmallHotWindowIsKeptWhileLargerOnesAdmitProposals`, samples every 10 ms show a peak of 1.35 to 1.56 times the window for under a second, and 1.62 in release 0.5.
The test samples once per second, so it fails only if a sample meets that peak. With seed 2 it also exceeds its limit by 0.3% before the return, which was not examined.
