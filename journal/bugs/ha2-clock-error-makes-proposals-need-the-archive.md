# HA2: after a long clock error, every proposal needs the archive

Found by a model that recorded and checked client histories. Open. An [earlier fix](ledger.md#ha2-correction-makes-every-proposal-search) covers short errors.

## How it showed

After the clocks had been ahead and were corrected, nothing committed while the object stores were down.

## Cause

If the error outlasts the ledger's window of duplicates, the ledger has forgotten keys that were decided under future dates. Until those dates have passed, only the archive's index tells a new proposal from a retry.

## A failed attempt

`mayPrecedeCorrection` ignored the date of the forgotten keys, and relied on the recorded ones. The checker then confirmed a new proposal without the archive.
But in the simulator, with clocks that were 6 minutes ahead for 3 minutes, the retry of entry 1 was decided again as entry 97. Without the change, that retry got its first decision. It was not kept.

## What is left

A fix needs the keys of an unbounded period outside the archive, such as a local copy of that part of its index. That was not built.
`TestNewProposalNeedsNoArchiveAfterALongClockError` is the expected failure.
