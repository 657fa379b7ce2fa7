# L3: after a shrink, `t` lost disks lost evidence

A model suspected it from the code, and another showed it on real processes.

## How it showed

The committee shrank from 10 to 7 while two object stores were unwritable. Those two validators evicted their hot shards. Two other disks were then lost, and entry 0 had no evidence.

## Cause

The last segments of the earlier epoch need 4 shards, and a quorum of 5 seals them. A validator whose own store is down evicts whatever is sealed, which assumed that a seal tolerates `t` losses. That holds only for the current committee's code.

## Fix

The archive tells the store the height at which the committee last changed its size, unless the peers' reports show that the segments which this validator has not archived tolerate `t` losses.
Below that height the store evicts only what the validator has archived itself. The ledger is unchanged: demanding `t` losses for the seal is the stall of version 2.

The catalog groups segments into subtrees, so it attributes an earlier code also to later segments. Using it alone would have stopped eviction long after a shrink, whenever `t` stores are down. The height excludes those segments.

## Tests

`TestValidatorKeepsAnUnarchivedShardThatAShrinkMakesIrreplaceable` fails with 5 uploads without the fix. With 6 uploads the validator still evicts.
`operations/shrink-seals-segment-with-too-few-shards` passes, with and without its trigger.

## Cost

Such a validator exceeds its hot window until its own store, or enough of the others, work again.
