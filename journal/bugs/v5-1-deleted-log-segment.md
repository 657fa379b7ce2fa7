# V5-1: a deleted log segment went unnoticed

Found by a model that tested the core on real processes.

## How it showed

The log segments of four running validators were deleted, one validator after another, each only after all had reported a complete history.
`status` and `audit` exited with 0, and the validators acknowledged new blocks and shards. After a clean restart, every entry was gone.

## Cause

A descriptor stood for the file. The log kept writing and syncing the unlinked segment, and the scrub read through cached descriptors.
The scrub also reads only 256 entries a second, so with a full window it needs hours to reach a lost file, even with new descriptors.

## Fix

The store remembers the location of the last record of each segment, and each manifest lists them. A segment is present if the file at its path has that record's header and is long enough.

- Each sync checks the open segment before and after its write. A failure fails the store, so nothing is acknowledged.
- The scrub checks 1,024 closed segments per call. The loss of one that the running replica has relied on fails the store too, because the voter, the evidence service and the rationale holder all remember shards as durable. A restart clears that memory with code that every crash already uses.
- The next store finds the same loss as an old one. It sweeps the slot tables for the entries and blocks in that segment, makes them gaps, and queues all unsealed shards for verification. `history_complete` is false until each segment has been checked once.
- The scrub closes the cached descriptors, probes both ends of each slot file, and also rewrites the `redactions` file.

## Options

The review proposed to compare inode numbers. A check of the content won, for three reasons: it works after a restart, a restored backup has new inodes, and an identical copy of a closed segment is no loss.
One check after the sync does not suffice: a write extends a truncated file again, and leaves a hole before an intact last record.

A file whose middle is overwritten in place is still found only by a read or by the slow scrub.

## Tests

- `TestSyncFailsAfterTheLossOfTheOpenSegment`, `TestOneScrubFindsAllThatALostFileHeld` and `TestSegmentOfAnEarlierReleaseIsChecked` fail without the fix. `TestCopyOfAClosedSegmentIsNoLoss` is the harmless twin.
- `TestEachKindOfFileSurvivesEachFault` deletes, truncates, replaces or makes unreadable each kind of file under a running validator, stops it, inspects its disk and starts it again. All four faults failed before this fix and those of V5-6 and V5-7.
- `core/deleted-log-segment-is-never-noticed` passes, with and without its trigger.

## Cost

Each sync opens the segment twice and reads 18 bytes each time, with no further write or fsync. The latency was not measured.
A manifest gains about 45 bytes per segment, about 90 KB with the default window. A lost segment costs that validator a restart of its replica, after 1 s.
