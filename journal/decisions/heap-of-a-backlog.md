# The heap of a backlog

## Problem

With `uneven-judges` on 64 machines at 2,000/s, validators reached their budget of 2 GB, and the collector took 16% to 19% of the CPU time. With gates and readers too, it took 28% to 30%.
Judges of a minute in 512 MiB passed in one run of four. Nobody had profiled the heap at full size.

## What was live

A local profile gave about 14 KB per pending proposal, so 11,000 explained only 150 MB. Heap profiles of nine of the 64 machines had 930 MB each:

| Part | Before, MB | After, MB |
|---|---|---|
| The ledger's proposals | 67 | 10 |
| Attempts from blocks | 48 | 9 |
| Attempts from pushes | 64 | 8 |
| Tasks | 46 | 6 |
| Texts and ciphertexts of rationales | 52 | About 10 |
| Decoded manifests | 21 | Below 3 |
| Packed bundles and shards | 81 | 63 |
| The five served snapshots | 73 | 49 |
| Buffers of unpacked bundles | 65 | 34 |
| All | 930 | 510 |

The profile samples every 4 MB, so the small figures are rough. A proposal has 1.4 KB, so the first row was 47,000 of them: **three quarters were already decided** ([V6-210](../bugs/v6-210-parked-tasks-keep-decided-proposals.md)).

## Changes

| Change | Its share before, from the profiles |
|---|---|
| A removed task leaves the list of parked ones at once | About 330 MB, most of it with pointers |
| A held bundle keeps no decoded manifest | 21 MB |
| A parked task and its case use the ledger's copy of the attempt | 2 KB per pending proposal that a validator reads |
| A stored vote no longer refers to its plain text and first ciphertext | About 1 KB per vote |
| Packed bundles stay in memory while the live heap is below three eighths of the budget. Beyond that, they share writes of 512 KiB | The spool's writes took 3.1% of the CPU time, and now none in this case |
| The scrub reads through one buffer | 2.4% of the allocated bytes |
| Timers are compared without loading them, deferred votes copy no sets, and a status request walks no backlog | 1.5%, about 2% and 0.5% of the loop |

None was timed by itself.

## Results

One run each on 64 machines, on other hosts and with other changes between them, above all to the admission, the reads and the choice of stages:

| | Slow judges: before | After | With gates and readers: before | After |
|---|---|---|---|---|
| Largest resident size, GB | 1.98 | 1.55 | 1.98 | 1.67 |
| The collector's share by the runtime, which includes idle workers | 19% | 8% | 28% | 8% |
| Its workers' share of the CPU profile | 11% | 4% | | |
| CPU-ms per decision | 61 | 52 | 71 | 58 |
| Round, ms | 23 | 28 | 57 | 28 |
| p99 beyond the judges' time, s | 5.9 | 1.5 | Over 25 | 1.8 |

With instant judges the runtime's share was 5%. At 4,000/s the resident size fell from 1.21 to 0.72 GB, and the CPU time from 33.7 to 32.1 ms per decision.
The round of 28 ms had a leader that lost 26% of its CPU time, and that of 23 ms one that lost 1%.

On one machine, eight validators on six cores took 200/s for 60 s, with judges of 5 to 60 s and a budget of 512 MiB. The first two runs also took profiles. The code changed between the runs.

| Code | Undecided, of 12,000 | Refusals | Peak resident size, MiB |
|---|---|---|---|
| Before | 82 | 2,482 | 509 |
| After | 0, 0, 0, 0, 0 | 376, 187, 0, 231, 201 | 478, 492, 481, 482, 480 |

The live heap there is still about 250 MB, and the stacks of the API's waiting calls take 75 MB, so the collector works at its limit.

## Wrong guesses, and what was not built

- **We expected to need arenas without pointers.** The leak was the cause. A pending proposal now costs the collector too little to pay for them, and the limit on the heap no longer applies.
- **Huge pages and profile-guided optimization** were the first ideas for the flat profile. Both had [failed before](validator-capacity.md), several times.
- **Pooled buffers for pushes** would save 8% of the allocated bytes and about 1% of the CPU time. Uncompressed items, the spool and served pulls all share those bytes, and a use after their reuse could change a verdict.
- **Sending a reader its shard** instead of computing it would save 1.4% to 1.9% of the validators' CPU time, and add 4% to the bytes, which cost about as much.

## What stands in the way

- **The round still depends on the judges' time.** It took 28 ms, against 18 ms with instant judges. No scan of the backlog is left in a block, but the votes of a proposal arrive one at a time.
  Each then loads its table twice, when it is ordered and when it counts. `Execute` takes 44% of the loop.
- **The leader's lookahead** took 10 CPU-ms per block, and came too late for half of the rounds. It now inspects attempts and claims beside the tally, which concerns 3% to 11% of its time. That was not measured on separate machines.
- **The CPU time at 4,000/s is flat.** Decompression takes 6%, signatures 7%, the screening 6%, the ledger 13% and the transport 9%. The runs at 2,000/s and 4,000/s imply about 29 ms per decision and 9 ms per validator and round.
