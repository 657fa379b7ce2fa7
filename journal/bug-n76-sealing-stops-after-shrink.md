# N76: sealing stopped after a shrink with `t` object stores down

Found by a model that followed up the leads of other tests. After a change from 13 to 10 validators with three object stores down, nothing was sealed.

**Cause.** The ledger required that the acknowledged shards survive `t` further losses. For the old epoch's last segment that took 8 acknowledgements, and a quorum is 7.

**Fix.** From block version 3, a quorum whose shards restore the segment suffices. Eviction of such a segment still needs `f` more holders than its code has data shards, and counts only reports that were sent after the upload. Refusing the change instead would have forbidden most shrinks.

**Test.** `TestSealingContinuesAfterAShrinkWithObjectStoresDown` and `TestSealingOfASegmentOfALargerCommittee`.

**Cost.** Until the failed stores return, those segments survive fewer than `t` further losses, as do all earlier segments of the larger committee.
