# Tallies, the backlog and snapshots

## Problem

Every validator executes every block. On 64 VMs of 4 cores at about 3,900 decisions/s, `Prepare` took 4.3% of a validator's CPU time, `Execute` 6.4%, and the whole loop 20%.
The aim was a third of the ledger's cost, by a ballot format with columns. **That is missed: the cost fell by 10 to 20%, and the format is unchanged.**

Three stalls grew with the backlog or the log: scans of all pending proposals, the encoding of a snapshot, and the replay after a restart.

## Method

Blocks were executed again without signature verification, with the L2 cache evicted before decoding and before `Execute`. Figures are the thread's CPU time in us per decision,
on a 32-vCPU VM at load averages of 25 to 180. The variants of one comparison ran at the same time, and repetitions differ by up to 30%. There were three inputs:

- **Recorded:** 2,050 entries in 50 blocks, from 64 overloaded processes under the reference load. An attempt had 87 statements, 32 votes and 123 citations, of which 7 were distinct.
- **Fast** and **slow:** the blocks of `BenchmarkSteadyLoad`. Slow judges leave 9,100 proposals pending, whose cost is included.

## Tallies

| Change, each on top of the last | Recorded | Fast | Slow |
|---|---|---|---|
| Statements are transposed, so each vote table is loaded once per block; a table is one buffer of about 200 bytes instead of 1,170. `Prepare` | 27 to 23 | 18 to 16 | No gain |
| A citation is one word, and a cache maps it to its row. `Prepare`, with the row above | 28 to 17 | 18 to 14 | No gain |
| Intrusive lists, heaps instead of scans, allocation in `Prepare`, open addressing for the duplicate window. `Execute` | No gain | 17 to 14 | 47 to 40 |
| A counting sort of the votes instead of linked lists. `Prepare`, 500 attempts per block | Not measured | 13.4 to 12.0, and no gain in a repetition | No gain |
| **All**, medians of six. `Prepare`; `Execute` | 28 to 21; 28 to 24 | 16 to 11; 15 to 15 | 52 to 53; 50 to 39 |

Decoding and the stateless checks stay at 11, 6 and 15. The fast and slow inputs give the same Merkle root as before. The recorded one first differs in a block
that makes two attempts of a proposal available: the older one now counts as the first, which also spares a second judgment.

On other VMs at the same throughput, before the counting sort, staging fell from 4.2% of the CPU time to 3.0%, all of `Prepare` to 4.0%, and `Execute` to 5.5%.
The largest gain on the loop came from that profile: the write-ahead log dropped every buffer above 1 MiB and grew a new one. A limit of 8 MiB took appends from 2.2% to 1.0%.
The loop's share stayed at 21%, because other changes of the same hour added to it.

What remains is flat. In the fast input SHA-256 is a sixth of all stages. `Execute` is a third entry, a quarter commit rule, and a quarter admission and removal.

### What failed

- **Columns in the ballot.** Flags, items and bit-packed location indexes as separate columns shrank the recorded payload from 512 to 487 compressed bytes per attempt.
  zstd already finds the runs of acknowledgements. An attempt takes 208 bytes, of which 128 are a signature and two digests, and digests of rationales take 53.
  That is not worth a second format, since version 1 must stay readable. zstd's default level gave 490 for 1.6 times the encoding time.
- **Citation lists named once.** Judges choose a location for each obligation independently, so 19 of an attempt's 32 lists were new to their ballots.
- **One digest per block** instead of attempt IDs proved nearly needless. In a healthy simulated run, 94% of the statements were in a group that another validator had signed too, so the digest is cached.
- **Immutable vote tables** took 4 us off the loop with slow judges, and added 13 to `Prepare`.
- **One allocation for a block's entries, and preloading the duplicate window,** gained less than the noise.
- We expected the transposition alone to remove most of the staging. Decoding and comparing 123 citations cost as much as the cache misses.

## The backlog

- Each block scanned the unauthenticated attempts twice, and all dormant and blocked proposals. They are now a queue and two heaps.
- The voter reconciled every task every 200 ms. It now parks one that waits only for verdicts, until an event or for 4 s. The timeout bounds the harm of a missing event.
  With slow judges at 2,000/s on 64 VMs, all periodic maintenance took 0.5% of the CPU time. There is no such profile from before.

Rare events still visit all pending proposals: a change of the awaited validators, governance, and the blocks that end an epoch.

## Snapshots

A checkpoint names the snapshot of its own block, so `Execute` had to encode it. Naming it some blocks later would have changed recovery, the archive and epochs.
Instead a snapshot holds the state *before* its block, and the block. `Prepare` encodes that state, and `Restore` executes the block.

| 9,140 pending proposals, 4 cores, five runs, ms | `Prepare` | `Execute` |
|---|---|---|
| Before | 1 to 2 | 13 to 29 |
| After | 15 to 27 | 2 |

The certificate arrives about 10 ms after the block, so such a backlog still delays one round by the rest. Encoding over several blocks would need a copy of every proposal, and was not built.

## Replay

One validator on one core needed 690 ms for about 5,200 entries in 117 blocks: 310 for the ledger, 180 for signatures, 110 for finalization and 90 for the rest.
We had expected the signatures to dominate, and to need a record of earlier verifications. No part did, so the replay became shorter instead: a snapshot also follows 2,048 entries if 4 s have passed.
At 1,000 decisions/s that is a quarter of the former 16,384. After a kill at the end of an equal offered load, the replay took 155 ms; both are single runs.
Peers serve five snapshots instead of three, so that a download has time.

On 64 VMs, `bench --table total-power-loss --duration 20s --capacity 4000` had its first commit 1.85 s after the restart, in one run. The one validator whose log we read took 0.23 s from its start to the end of the replay.

A rollback now decodes and verifies 16 blocks ahead on other cores, as a restart does. Its gain was not measured.
