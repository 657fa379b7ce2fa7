# OD2: the manual omitted that an idle seal outdates a backup

Found by a model that tested the operator's tools. Copies with every entry refused to continue after the idle cluster had sealed a segment of empty blocks. d22e779 refuses too.

**Cause.** The watermark includes the last archived block. A row of backup.md that d22e779 did not have omitted that condition.

**Fix.** The manual states it. The refusal is what safety requires: the restored cluster would seal other blocks under the same segment number, and the object stores would hold shards of two segments with one name.
The promise covers only copies that were taken after the whole cluster stopped.

**Test.** None is new, because the code is unchanged.

**Cost.** None.
