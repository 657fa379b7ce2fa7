# L47: a damaged validator adopted a second history

A model suspected it from the code, and another showed it on real processes.

## How it showed

Three of four machines were restored from images and certified other entries. The fourth had the only copy of the first history, with one flipped bit in a stored block.
Its replay ended there. It fetched the second history, became ready, and served another entry at an index that it had served before. Its intact safety file had a certificate of the first history.

## Cause

No single checkpoint was trusted. Recovery compared only heights and sizes with the safety file. The fork check compared only with the last replayed block. The snapshot check had its own notion of the validator's log.

## Fix

At a start, the replica trusts the largest checkpoint of the safety file, of the stored state and blocks, and of the newest manifest. Consensus compares each block with them before it finalizes it, and halts if the block reaches a trusted size with another root, or skips it.
While one is unreached, recovery is incomplete, so the replica signs, serves and evicts nothing. A read-only validator serves only what it has replayed.

Catching up overwrites the stored certificates with those of the peers, so one restart would have erased the evidence. The review proposed to keep the old file until the comparison passes.
That protects neither a data directory without a safety file nor a change of the epoch. So each persisted state lists the unreached checkpoints instead.

A stored certificate may already be a peer's. It is therefore trusted only after the replay, and only if it is larger. Otherwise an intact holder that had met the second history could not have served its entries with `--read-only`.

## Tests

`TestDamagedValidatorRegainsOnlyItsOwnHistory` has seven kinds of damage, each with a second history and with the validator's own: lost blocks and an empty disk, each with and without a snapshot download, a later epoch, a restart during catch-up, and a lost safety file.
Six of the seven fail with the comparison disabled. In the other, the stored snapshot already has the entries.
`core/damaged-validator-adopts-second-history` passes, with and without its trigger.

## Cost and limit

`SafetyState` gains `trusted_checkpoints`, which is empty in normal operation. A validator that halts exits 2 s later than before, so that it can announce the fork.
Entries of the second history below the trusted size are stored before the comparison can fail. The first history's records stay in the log segments, but a later start no longer replays them.
