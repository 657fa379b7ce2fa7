# AH1: a loss of the objects since the last snapshot left an absent author's shards unrepaired

Found by a model that tested the archive. A holder lost its object store just after a log's first seals, while an author was down. It reported `history_complete` without its shards of that author's rationales.

**Cause.** After a restart, the sealer uploads the segments that follow the snapshot again before a probe reads them. No loss was recorded, so no shard was derived from the other holders'.

**Fix.** The data directory records the page that was uploaded last. Each probe and each later upload reads its end again, and a difference starts the repair of a lost store. That also finds a rollback of pages alone while the validator runs. If the snapshot records no segment, all shards count as possibly lost.

Deriving shards at every start would need no record, but a liar could then delay `history_complete` after each restart by a second per segment.

**Test.** `TestShardsOfAnAbsentAuthorAreRepairedIfTheSnapshotPrecedesTheFirstSeal`, `TestShardsOfAnAbsentAuthorAreRepairedAfterARollbackToTheSnapshot` and `pageprobe_test.go`.

**Cost.** A new file, `rationales/latest-page`, with one sync per page, and a read of 64 bytes per page and per probe. With a snapshot without a segment and an absent author, `history_complete` waits 2 s and for the repair.
