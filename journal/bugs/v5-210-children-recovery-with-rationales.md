# V5-210: a lost header could not be recovered on a log with rationales

Found by a model in the simulator, while it fixed [L3](l3-shrink-evicts-irreplaceable-shards.md).

**How it showed.** The recovery of the children of segment 31 failed each time with `read block 0: the retention period has ended`, so no object of that segment was rebuilt.

**Cause.** The recovery collects the records of segments from `Ballot.segment`. Acknowledgements of rationales share that field, and decode as an empty record, whose number is 0. One replaced the real record of segment 0.

**Fix.** A record counts only if it has a header. The ledger, the only other reader of the field, already tells the two kinds apart.

**Test.** `TestShrinkWithTwoValidatorsDownSurvivesTwoLostDisks`. **Cost.** None.
