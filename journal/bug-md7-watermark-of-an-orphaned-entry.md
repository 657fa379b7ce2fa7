# MD7: the watermark of an orphaned entry counted for its replacement

Found by the random test of [MD1](bug-md1-rewritten-watermark-too-low.md), in 3 of 240 seeds. A validator had signed an entry at height 145 while its watermark was 143. Had it crashed then, it would have accepted a restore without that entry.

- **Cause.** A vote waited for the watermark only if its log size exceeded that of the last recorded vote. If that vote's block is orphaned, the next term reaches the same size at a greater height.
- **Fix.** The first vote after a rollback or a snapshot is recorded, and later ones are compared with it.
- **Failed.** Recording each term's first vote. Empty blocks then outdated a backup with all entries, which `TestBackupAndRestore` showed.
- **Test.** `TestWatermarkCoversTheEntryThatReplacesAnOrphanedOne`. The window lasts one round, and was not tried with real processes.
- **Cost.** At most one more sync for each rollback.
