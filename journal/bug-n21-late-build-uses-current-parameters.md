# N21: a late upload lost rationales after a parameter change

Found by a model that followed up the leads of other tests. A validator built a sealed segment after `snapshot_interval_blocks` was lowered. It logged that the segment differed, and lost the rationales beyond its shorter build.

**Cause.** The builder applied the current epoch's limit on blocks to a segment that was already sealed.

**Fix.** A sealed segment ends where its record says, and rationales no longer depend on the build (N20). The parameters of the segment's own epoch would be wrong too, because an epoch's last segment is built in the next one.

**Test.** `TestSealedSegmentIsBuiltWithItsOwnBoundsAfterAParameterChange`.

**Cost.** None.
