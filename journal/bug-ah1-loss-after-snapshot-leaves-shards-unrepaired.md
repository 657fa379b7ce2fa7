# AH1: a loss of the objects since the last snapshot left an absent author's shards unrepaired

Found by a model that tested the archive. A holder lost its object store just after a log's first seals, while an author was down. It reported `history_complete` without its shards of that author's rationales. Partly fixed.

**Cause.** After a restart, the sealer uploads the segments that follow the snapshot again before a probe reads them. No loss was recorded, so no shard was derived from the other holders'.

**Fix.** If the snapshot records no segment, all shards count as possibly lost. With any other snapshot, the probe detects an empty store.

**Open.** A rollback during a restart that loses only the objects since the snapshot. Those shards are missing until the author answers. Deriving shards at every start would close this, but would delay `history_complete` after each plain restart by a sweep of all segments since an absent author's failure. That was not tried.

**Test.** `TestShardsOfAnAbsentAuthorAreRepairedIfTheSnapshotPrecedesTheFirstSeal`. `TestShardsOfAnAbsentAuthorAreRepairedAfterARollbackToTheSnapshot` is expected to fail.

**Cost.** With such a snapshot and an absent author, `history_complete` waits 2 s and for the repair.
