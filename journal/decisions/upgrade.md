# Upgrading a version 1 log

## Problem

A receipt needs only a certified block. After SIGKILL its entry may be on no disk, and validators stop at different heights: in the saved
cluster, two restart at the certified heights 903 and 964, and the quorum's is 968. Only the released ledger can recompute those entries, while the current one changes freely.

## Options

| Option | Result |
|---|---|
| Take the entries from the write-ahead log | Rejected by reasoning: entries are buffered after the receipt, so a receipt could become false |
| Version switches in the current ledger | Rejected by reasoning: every later change would have to preserve the old snapshots byte for byte |
| A separate process phase that ends the old epoch | Rejected by reasoning: it needs its own block fetch, snapshot transfer and API for the signed step |
| One chain, and a ledger for each block version | Chosen. The replica has no knowledge of version 1, and recovery, rollback and snapshot transfer apply unchanged |

The frozen ledger drops what only served speed or the replica: hand-written encoders, batch verification, memory pools and error reports.
It still has about 3,000 lines, because a checkpoint covers the snapshot and so every part of the state.

Stored proposals escalate at the handover. Deciding them under the old rule would keep its fault, and their attempts pin no panel for the new one.

## Parameters belong to an epoch

The transport, the API, the evidence service, consensus and the clients each read parameters once. Beginning an epoch restarts all of them,
and drains the proposals that the old timeouts govern. The cost is one epoch proof in later certificates.
Two assumptions of epochs had to go: that each has signed addresses, and that each retires keys. Both now hold only after a membership change.

The default judge timeout of 90 s and deadline of 120 s are chosen for judges of up to a minute, not measured.

## Checking the copy

The released ledger's own tests gave 268 histories of blocks and checkpoints. The frozen ledger reproduced 262. Of the other six, two use another
signature scheme than the replay, and four come from tests that write to the ledger's fields or bypass the payload. The repository keeps 31, selected by coverage.

## What failed

The first version passed a block to the frozen ledger before marking its valid ballots. The checkpoints were right, but the replica
took the ballots for forgeries and blamed the leader. The logs of the test with real processes showed it.

Governance could at first raise `max_proposal_lifetime_ms` above the idempotency window, which widens that window. A validator with an empty disk
then waited for entries that all its peers had evicted. That change is now refused.

## The mechanism in detail

Blocks of version 2 extend the same chain, so [consensus](../../docs/internals/protocol.md) settles which blocks of version 1 are final, also between
validators that stopped at different heights. A validator votes only for blocks of version 2, and accepts an earlier one only with its certificate.

| Block | Executed by |
|---|---|
| Version 1 | `internal/protocol/version1`, a frozen copy of the released ledger. It reproduces the entries after the last snapshot |
| The first of version 2 | The frozen ledger escalates its available proposals and hands its state to the current one, which then executes the block |
| Later ones | The current ledger. It admits no proposal while the configuration has version 1 |

The configuration names the protocol version, and changing it begins an epoch. A later release can therefore be installed on one
validator after another, before operators switch the version.
