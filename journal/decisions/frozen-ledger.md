# Freezing the ledger of versions 2 to 5

## Problem

A restart executes the blocks after the last snapshot again, and their entries may have receipts. So the ledger kept [57 flags](rules-by-version.md), which 48 of its files read.
Every new field also needed code that removed it from earlier blocks: three lists of field numbers, each of which a later change had to remember. The certificate collector lacked them.

## Options

| Option | Result |
|---|---|
| Keep the flags | Each optimization must preserve five behaviours |
| A release 0.5.1 that stops at a certified snapshot | No frozen code, but a killed cluster could not upgrade |
| Escalate the pending proposals at the upgrade, as for version 1 | The live ledger would need no attempts during old blocks. But valid changes would escalate, and use an attempt |
| **A frozen copy, which hands over a snapshot** | Chosen. The snapshot format already held every earlier state, so the import is a restore |

The copy is that of commit a1a6e503, without the 700 lines that only the server called. A script replaced the flags of the live ledger by their values and folded the constants.

## Later fields

| Option | Result |
|---|---|
| Clear each later field after decoding | It was the old design. It also fails on a later field that is malformed, such as a string that is not UTF-8, which release 0.5 skipped |
| **Decode with the descriptors of release 0.5** | Chosen for actions, claims and acknowledgements: 66 KB and 20 lines. Ballots have a frozen copy of their own decoder |

Blocks of earlier versions thus ignore a new field without any further code.

## The mirror

While old blocks are executed, the server reads the live ledger, which imports the frozen state after each block. It omits the buckets, whose indexes have millions of keys.
That still costs each old block time in proportion to the pending proposals. It was not measured with a large backlog, and happens once for a cluster.

## What failed

- **All tests of the ledger passed, and the saved clusters hung.** The voter holds a pointer to each pending attempt, and every import made new ones. The import now keeps their addresses.
- About 40 scenarios began with a block of the current version, and then lowered it. The flags had allowed that, and consensus does not. The harness now repeats the first block.
- Ten scenarios that used an earlier version for a rule that still holds then tested only the frozen copy. Two surviving mutants showed that. They now end in the current version.

## What remains in the live ledger

The conversions of earlier *state* remain, because they depend on the time of the first new block: inherited authorizations, objections and resolutions, and proposals from before version 5. None reads a version.
`SealReplay` uses the frozen clock rules also for later blocks, so a change of those rules must handle it.
