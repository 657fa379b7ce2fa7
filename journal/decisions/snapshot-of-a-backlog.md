# The snapshot of a backlog

## Problem

`Prepare` encoded and hashed all undecided proposals before the block that makes a snapshot, and `Execute` waited for it. With 100,000 pending proposals that [delayed a round by 220 ms](execution-stages.md#the-backlog), every 512 blocks.

## Options

| Option | Why not |
|---|---|
| Keep the attempts in immutable parts, and encode only the votes | It saves about two thirds of the bytes, and the delay still grows with the backlog. Not built |
| A second ledger that follows the blocks and takes the snapshots | It doubles the ledger's CPU time on every validator. Not built |
| Write each changed proposal when its change occurs | The bytes would depend on which proposals a block evaluates. That differs after a restore, because snapshots omit `irrelevantCount` |
| **The state of an earlier block, and all blocks since** | Kept. A snapshot already held the state before its block, and that block |

A draft starts one block earlier for each 1,024 proposals, and each block encodes that many, in the order of their admission. A proposal that changes before its turn is encoded first, and keeps those bytes.
The heights of the periodic snapshots are unchanged, and so is everything with fewer than 1,024 proposals.

**The risk is a change of a proposal that nobody announces.** Every validator would then certify a wrong snapshot. So the ledger's test harness lets one of its two ledgers encode all proposals after each block, from the preserved bytes.
Every test of the ledger with a snapshot thus checks the changes that it causes. A change that no test causes is not checked.

## Results

`go test ./internal/protocol/ledger -run '^$' -bench SnapshotOfBacklog -benchtime 1x` on three cores of a host with a load average of 50 to 100, alternating. Figures are ms for `Prepare` and `Execute` of one block, with 100,000 pending proposals.

| | Slowest of the last 100 blocks | Their median | Median of the 100 before |
|---|---|---|---|
| Before | 166, 160, 61 | 3.9, 2.8, 1.3 | 4.5, 2.1, 1.2 |
| After | 11, 18, 29 | 5.4, 3.3, 5.3 | 2.8, 1.3, 4.5 |

An earlier series shared those cores with a cluster. It had 108, 80 and 100 ms before, and 11, 27 and 120 ms after; in that last run all blocks took four times as long.
A chunk adds 2 to 3 ms to `Prepare`, and the total work is the same.

## What remains

- The early end of a segment needs a snapshot at the next block, which then encodes the rest at once. Only a full hot window causes that.
- A restore executes the blocks of the draft, and verifies their signatures: 11 blocks at 11,000 pending proposals, and 97 at 100,000.
- Governance, a new exclusion and a change of the awaited validators still visit every pending proposal once.
