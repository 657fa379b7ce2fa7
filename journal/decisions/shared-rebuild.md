# All validators share a rebuild

## Problem

A validator with an empty object store read 22 objects for each of its own, decoded them, and encoded and hashed all 64 shards again to check the roots. It did that on one core, at 154 MB/s, or 7 MB/s of objects.
A year at 500 decisions per second therefore took 31 days, and membership changes waited for it. The other 63 validators only served bytes.

## Options

| Option | Verdict |
|---|---|
| More cores at the receiver | At most four times as fast, on the cores that commits need. The link would have to carry 22 times the objects. Not built |
| Helpers compute only the missing row, and the receiver checks it with [fingerprints](shard-adoption.md) | The least computation. But 27 peers would read their objects again, so 49 reads instead of 22, each with a retrieval fee. A mismatch does not name the liar. Not built |
| A code with cheap repair | A new format, more storage, and nothing for existing segments. Not built |
| **Helpers decode, and send the shards with their Merkle proofs** | Chosen. The proofs are a by-product of the helper's check of the roots |

Evidence rows have no stored proofs, and their roots are in the entries. So the response also has the content of each stripe of entries and of each list of rationale bundles, from which the receiver derives its own row of that unit.

## Decisions within that design

- **The request has no roots.** Sending them would save the helper a read of the header. But with false roots a requester could make a helper blame honest holders, search for liars for minutes, and fill its caches.
- **A part has about 1 MiB, not a segment.** Whole segments need 16 MiB at the receiver for each busy helper, so its memory would allow 9 helpers. A different helper for each part would double the requests, because each reads the header. So a segment has 8 lanes, and a lane keeps its helper.
- **The response is one byte string.** All sizes follow from verified data, so it has no lengths to check, and no repeated field that could amplify a frame.
- **The hedge follows the median.** With a mean, a third of the helpers that answer just before the hedge would raise it without bound.
- **Suspensions are ignored once they cover most helpers.** A burst of load makes all of them late at once.
- **The receiver is its own last helper**, through the same code. That replaced its separate decoder of spans.
- **A helper that finds a wrong row refuses the part**, and then compares its span with a verified fetch of that run. The earlier fallback sampled other holders, so it missed the one corrupt object in 62% of the cases (computed).

The work uses the [throttle](rebuild-priority.md) of a rebuild on both sides. A helper also yields its core after each 256 KiB of content. The receiver's loop no longer allocates the object's 16 MiB.

## Measurements

Sixteen validators shared six cores of an AMD EPYC, with directories as object stores and no load. One lost its 18 objects of 4 MiB. The time runs from its log line about the loss to the last upload, in three alternating runs. CPU times include the idle work of up to 9 s before that line.

| | Before | After |
|---|---|---|
| Objects, MB/s | 7.9, 5.6, 8.1 | 17.7, 14.9, 13.5 |
| Receiver's CPU time, ms/MB | 47, 50, 41 | 22, 13, 15 |
| A peer's CPU time, ms/MB | 7.6, 7.1, 4.9 | 9.2, 7.3, 7.7 |

That is twice as fast, and **does not show the tenfold target**, which needs a core for each helper. The six cores were idle for more than half of the rebuild. I suspect the throttle, since each validator takes the others' jobs for a queue of proposals, but did not confirm it.

`BenchmarkRebuild` times each of 64 validators on one goroutine, without the transport, in three alternating runs. It has one segment of 4 MiB, with evidence of 15.5 KB and no rationales. The receiver's time includes the write to disk.

| | Before | After |
|---|---|---|
| MB of objects for each second of the receiver | 6.4, 6.4, 4.7 | 35, 62, 41 |
| The same for the mean peer | 7,574, 7,607, 4,638 | 313, 437, 307 |
| Bytes that the receiver gets for each byte of an object | 22 | 1.8 |
| Receiver's loop, µs/MB | 527, 541, 747 | 303, 208, 813 |
| Mean peer's loop, µs/MB | 6, 6, 16 | 32, 33, 42 |

So the receiver does 5.5 to 9.8 times less, and is still the bottleneck. In a profile, about half of its time was the verification, which has one core, and the rest the upload, which runs beside it. At the target of 70 MB/s each peer would spend a fifth of a core, and 0.3% of its loop (computed).
The rate and the growth of the p99 with 64 machines were not measured here.

Seven validators on the six cores had 300 proposals/s for 7 s, without and with a continuous rebuild. The p99 without one varied from 1.1 to 4.1 s, so **these runs say nothing about the target of 20%**.

| | Before | After |
|---|---|---|
| p99 without and with a rebuild, s | 1.3, 1.3; 2.0, 1.1; 1.1, 1.9 | 4.1, 1.7; 1.9, 4.0; 2.9, 1.6 |
| Objects, MB/s, partly without load | 19, 20, 21 | 34, 31, 22 |

The later binary also had other changes than the rebuild, and I did not examine why its p99 without a rebuild was higher.

## What failed

- My first measurement deleted each object again after its rebuild. With 10 MB of history it gave 5.4 and 7.5 MB/s, because the validator waited for the next loss most of the time.
- The first benchmark kept 64 stores in memory, and measured the garbage collector at its memory limit.

## The synthetic history

`TestThreeYearHistory` runs on an object store that is a function of a seed. A header commits to its children's records, so a root cannot be computed without all segments below it. The generator makes one pass, and keeps the 1 in 32 records that have children.
Its segments have one entry, and the hashes of the log's tree are arbitrary, so it checks no inclusion proof and builds no search index. The test cuts the catalog itself at a hold, and the ledger's tests check where it is cut.

    go test ./internal/store/archive -run ThreeYearHistory -v -archive.segments 66000

| Per segment, with 4 validators and 150 epochs | 660 segments | 6,600 |
|---|---|---|
| Reads of the peers in a rebuild with one restart | 6.2 | 6.1 |
| Uploads | 1 | 1 |
| Reads of the peers in a pass of the scrub | 0.06 | 0.09 |
| The archive's reachable memory without its caches, in all | 319 KB | 319 KB |

Before this change the peers had 4 reads per segment. The 2 further ones are the helper's header.
The test also showed that `Log.ListPeers` is quadratic in the number of successive replacements, and took a twentieth of its time.

## On 64 machines

The VMs had 4 cores, and directories as object stores. One validator lost each of its objects again soon after their rebuild, so that a history of a minute behaves like a long one. Each row is one run.

| Load | Pause per wait of the throttle | Segments | Objects, MB/s | Commit p99 by second, before and meanwhile |
|---|---|---|---|---|
| None | 250 µs | 12 | **100** | |
| 2,000/s | 250 µs | 14 | 35 | 312 and 330 ms overall |
| 2,000/s, other hosts | 250 µs | 7 | 25 | About 250 ms in both |
| 2,000/s, a third set | 1 ms | 6 | 15 | About 230 and 240 ms |

The receiver spent a fifth of a core at 25 MB/s, so I expected a more tolerant throttle to double the rate. It did not, and the constant stays.
The rate follows the number of segments instead, at 2.5 to 3.6 MB/s each. So a segment of 16.5 MB takes 5 to 7 s under load, probably because it waits for the slowest of its eight helpers. At most ten segments fit into the memory of a rebuild.
Hedging the last part of a segment sooner is the next thing to try.
