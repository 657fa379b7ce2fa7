# A6: a lost data directory hid rows of zeros

Found by a model that read the archive's code. A validator stores zeros for evidence that is confirmed lost, and repeats the rebuild in case shards return.
After the loss of its data directory, or a crash before the next snapshot, it neither rebuilt the rows nor reported `lost_evidence`.

**Cause.** The list of those segments was only in the snapshot, and the objects have valid checksums.

**Fix.** An empty object per lost entry precedes the upload. A start lists those markers, and a complete rebuild deletes them.

**Test.** `TestZeroFilledRowIsRebuiltAfterTheLossOfTheProgress`.

**Cost.** One listing per start, and one upload per lost bundle and rebuild.
