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

Once its window is full, such a validator stops following the log until its own store, or enough of the others, work again. Commits that need it wait.

## A regression

The first fix let that validator exceed its window without a bound. A model that tested it filled a disk of three windows, after which the store did not open, even with the object store repaired.
No other window fills in this case, so nothing paused admission. The pause now holds even if the others need the validator. It cannot become permanent, because the upload that ends it needs no further block. The test now also checks the window and the return.

## The loss with two validators down

The same model showed the loss with two *validators* down after the shrink, and the departed ones too. The other five evict what they have archived, two of them lose their disks, and the segment has 3 of 4 objects.
The returning validators still had their hot shards, but did not build their objects from them.

**Cause.** An object needs its segment's header, and three objects do not restore that. A validator can compute it from its blocks and entries, with two further inputs, and lacked both:

- The list of rationale bundles was only in the ledger, which drops it at the seal. The returning validator installed a snapshot from after that.
- The recovery of the header's children looked for the blocks with the segment's own seal only in the hot window, and that validator had skipped them. It also failed because of [V5-210](v5-210-children-recovery-with-rationales.md).

**Fix.** The store keeps the bundles that each block makes durable, as a record that is evicted no earlier than the block. The recovery reads later blocks from the archive.

**A failed attempt.** Every validator suspended its eviction after a shrink until the earlier segments had once tolerated `t` losses. Blocks are still written while admission pauses, and the existing test measured 1.57 windows on disk. That is V5-162 again, on every validator.

**Test.** `TestShrinkWithTwoValidatorsDownSurvivesTwoLostDisks` fails without any one of the three changes. Its first two versions passed without the second, because only every 32nd header has children.
On processes, `operations/shrink-with-two-validators-down-loses-evidence` failed in one of four runs before the fix.

**Cost.** One small record per block that makes a bundle durable. While a departed validator is silent, each unit of such a segment first waits 10 s for it, so the simulated repair took over a minute.
A validator that has missed the earlier epoch's last blocks has nothing to build from. The departed validators' disks are then needed, and `member handover` does not release them.
