# N20: two restarts lost rationales

Found by a model that followed up the leads of other tests. A validator that lacked many shards gave up building a sealed segment. Eviction then deleted the rationales of its remaining blocks.

**Cause.** Rationales were uploaded only as a side effect of building the segment, and eviction did not wait for them.

**Fix.** A separate scan of the sealed blocks saves them, and the low watermark never passes its height. It also reads from the archive the 1,024 blocks after the last one that the validator stored, which can hold ballots that it sent before it stopped. After the upgrade it scans the whole hot window once, which saves what is not yet evicted.

**Test.** `TestRationalesAreArchivedIfTheSegmentCannotBeBuilt` and `TestRationalesInBlocksThatASnapshotSkippedAreArchived`.

**Cost.** Rationales are uploaded just after the seal instead of before it, and `history_complete` waits for them.
