# MD7: the watermark of a failed term counted for the next term's entry

Found by the random test of [MD1](bug-md1-rewritten-watermark-too-low.md), in 3 of 240 seeds. A validator had signed an entry's first certificate at height 145 while its watermark was 143. If the earlier block is an orphan and the validator crashes then, it accepts a restore without that entry.

- **Cause.** A vote waited for the watermark only if its log size exceeded that of the last recorded vote. If that vote's term ends without a certificate, the next term certifies the same size at a greater height.
- **Fix.** At the end of a term, a recorded checkpoint that is not finalized no longer covers its log size.
- **Failed.** Recording each term's first vote: empty blocks then outdated a backup with all entries, which `TestBackupAndRestore` showed. Recording only after a rollback: the three seeds still failed, because their block was finalized later.
- **Tests.** `TestWatermarkCoversTheEntryThatReplacesAnOrphanedOne`, and seed 25 of `TestIntactWatermarkCoversCertifiedEntriesAndEpochEnds`. The window lasts one round, and was not tried with real processes.
- **Cost.** One more sync if a term ends with unfinalized entries.
