# N17: lost objects were never rebuilt from the disks

Found by a model that tested the archive. With fewer than `t+1` objects of a segment, eviction stayed suspended and the log halted, although disks had the data. A restore from old copies and one current disk caused that.

**Cause.** A rebuild read only peers' objects, and the builder never returned to a sealed segment.

**Fix.** A repair that gets too few rows falls back to the hot windows. It rebuilds a unit from its own disk or asks one peer for it, and verifies it against the sealed root. It takes evidence from the hot shards. A peer does that work only while the reports show too few objects, so liars cannot cause it. The sealing times of a segment's children are in no block, so the sealer now stores them locally. After a start, each validator also copies them from the hot segments that an earlier release built.

**Children that no disk has.** An earlier release stored none, so a header that was already lost at the upgrade stayed lost. They are now computed from the blocks. A scan in descending order finds each child's record in the acknowledgements, before it needs that child's archived blocks. A replay of the timestamps gives the sealing times. The steady clock also depends on one value of a deleted snapshot, which has a few thousand possible values, so each result is compared with the sealed root. A correction of ledger time may have stopped at a lower limit, which depends on a deleted snapshot too. The replay also tries each time in the records as that limit, and one value that stands for all if no child was sealed at it.
It also derives the limit from the parent's steady clock and the ledger's time origin.

**Open.** That derivation failed if the wrong clocks passed the limit without a jump: the later progress of the steady clock then depends on the limit, so every value fits. The replay finds no match and logs that; `TestSealReplayFindsALimitThatTheClocksPassWithoutAJump` is expected to fail.

**Test.** `TestObjectsAreRebuiltWithoutTheStoredChildren`, `TestChildrenAreRecoveredFromArchivedBlocks`, `TestSealReplayFindsTheSealingTimesAfterUnknownClockSkew`, `TestSealReplayFindsTheSealingTimesAfterALimitedCorrection`, `TestSealReplayFindsALimitOfACorrectionThatNoRecordHas`, `TestChildrenThatAnEarlierReleaseOmittedAreStoredAfterAStart`, `TestObjectsThatAllStoresLostAreRebuiltFromTheDisks` and `TestObjectsAreRebuiltFromTheOnlyCurrentDisk`.

**Cost.** One more field in a peer message, and one record per 32 segments in the data directory. Computing the children reads their blocks twice and verifies their ballots.
