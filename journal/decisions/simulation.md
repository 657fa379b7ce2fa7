# Deterministic simulation

## Problem

Consensus, the ledger, evidence and storage each had tests against a mock of the others. The replica that joins them had none, and its risks are
interleavings: a snapshot during a block fetch, a crash between two writes, a ballot during a change of leader. Real processes reach each of those
rarely and never twice. The goal was 100,000 fault schedules at no more than 0.15 CPU-s for a typical one.

## Choices

| Question | Choice | Instead of |
|---|---|---|
| Is a vote durable when it is signed? | Open the real store on a copy of the disk without its unsynced writes, for 1% of votes and 5% of acknowledging ballots | Searching the synced bytes, which ties the checker to the record format and misses a broken recovery. Not built |
| Which votes exist? | The signer reports each digest, and the checker maps it to a proposed block | Watching the network, which never carries the leader's own vote |
| Torn writes | Merge random 512-byte sectors into the durable copy, in sorted file order | `MemFS.CrashClone` with a percentage, which draws in map order and so breaks replay |
| Mix of faults | A random subset of the kinds per run | All kinds in every run, which dilutes each. Not measured |
| Messages | Shared pointers, and encoded copies in 10% of runs | Always encoding. Not measured; decoding blocks and entries already takes 11% of the time |
| 24 h partitions | Advance all clocks, with a few seconds of execution in between | Executing it: 10 min of 4 validators cost 0.5 s, so 24 h would cost about 70 s |

The first version cost 0.11 CPU-s per seed over all sizes (2,500 seeds, `GOGC=400`), with a flat profile: proposals 17%, finalization 11%, allocation 18%.

## What it found

I expected many bugs in an untested replica. The first 2,500 seeds found none. The first 100,800 had 10 failures.

| Failures | Cause | Fix |
|---|---|---|
| 9 seeds | **Product.** Installing a peer's snapshot moves the store ahead first and replaces the ledger after the save. In between, the old ledger executed fetched blocks and took a periodic snapshot at a log size that the store had skipped. Saving it failed the store, and the validator restarted. No data was lost | The installation marks all lower snapshots as not to be saved. `TestExecutionDuringSnapshotInstallation` |
| 1 seed | Simulator: it asked a node for evidence while that node waited to reopen its store | Ask running nodes |

Two checks were wrong in other runs. After a 24 h partition the judges rightly refuse attestations that have become stale (5 of 2,500 seeds), so the
expected outcome now depends on the evidence's age. The memory comparison failed for 6 of 72 seeds, since blocks and ballots in flight varied by up
to 18 KB against a limit of 3.2 KB. Ten rounds showed no trend (190 to 198 KB). It now takes the minimum of 20 samples, with the same limit.

After the fix, 5,000 seeds with 15 to 54 faults each, instead of 1 to 12, found nothing more. Neither did the next 100,000.

## What the mutants found

So few failures made the simulator itself the suspect. Of the first 19 mutants, 5 survived, each because a scenario or a check did less than its name said.

| Survivor | Why | Change |
|---|---|---|
| No lookup of a key during repair | Execution takes no simulated time, so fetched blocks outran the snapshot and left no gap. Snapshot installation was rare in all runs for that reason | A delay for fetched blocks, also in random runs |
| One vote per view | The twins held the first terms, which start-up recovery skips, so they never led | Replace leaders until a twin leads, and assert it |
| Record checksum | The final check compared block IDs, which a flipped bit in a payload does not change | Compare payloads, and verify each shard against its root |
| The first verdict is final | Restarting two of four nodes at once left the second verdicts unordered | Restart one at a time |
| Deadlines pause in an outage | A 45 s outage did not reach the 30 s deadline: an idle ledger's timeout clock gains at most 500 ms per heartbeat, and heartbeats come every 750 ms | A 70 s outage |

The mutant without the fsync before a storage acknowledgement was detected at first and survived after an unrelated change, because it needs a shard
to arrive during a sync. With evidence delayed past its block, 8 of 8 seeds detect it.

When the archive was added, two more mutants began to survive while all tests passed: the late retry now fell outside the idempotency window, where the
simulated client does not send it, and the corrupt blocks were below the store's floor by the time they were read. The retry now comes after 6 min, and
`TestCorruptRecordsAreNeverServed` reads at once.

## Sealed evidence during a replay

Archive seed 905 failed in the run on 64 VMs: a replica that had lost its snapshots kept its floor, but knew no sealed segments until it had caught up,
and so reported sealed evidence as not found. Retrieval now waits for the catalog. Seed 905 and seeds 0 to 99 passed after that. The case has no directed test.

## The faults and checks in detail

`internal/lab/sim` runs the shipped replica on one goroutine, with simulated time, network and disks. A seed determines the committee of 4 to 64 validators,
the requests, the faults and the order of all events. Each run ends with a heal.

| Area | Faults |
|---|---|
| Network | Loss, delay, duplication, reordering, resets, one-way partitions, and partitions of up to a day |
| Processes and disks | Pauses, power loss, a crash before any file operation, torn writes, `ENOSPC`, `EIO`, and old, empty or damaged disks and object stores |
| Clocks | Steps of 2 s on any node, and of a year on at most `t` |
| Judges and clients | Late or changing verdicts, lineage flips, retries and reused keys |
| Lying validators | One key on two nodes, and the [behaviors](../../internal/lab/scenario/README.md#byzantine-behaviors) |

Further scripts draw the genesis parameters, use the shipped profiles, shrink the archive, change the membership or mutate signed messages.
`limitResources` charges for CPU time and bandwidth, so that a test can show a feedback loop.

The checks see only messages, signatures, disks and answers. They require that:

- no honest key signs two blocks in one view, or acknowledges anything before it is durable;
- all honest nodes serve one gap-free log, and none answers before it has caught up;
- each key has one decision, nothing harmful commits, and removing votes never creates a commit;
- after the heal a proposal commits within 10 s, every entry's evidence and full certificate verify, and every honest node has all its data.
