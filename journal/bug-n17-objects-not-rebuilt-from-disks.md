# N17: lost objects were never rebuilt from the disks

Found by a model that tested the archive. With fewer than `t+1` objects of a segment, eviction stayed suspended and the log halted, although disks had the data. A restore from old copies and one current disk caused that.

**Cause.** A rebuild read only peers' objects, and the builder never returned to a sealed segment.

**Fix.** A repair that gets too few rows falls back to the hot windows. It rebuilds a unit from its own disk or asks one peer for it, and verifies it against the sealed root. It takes evidence from the hot shards. A peer does that work only while the reports show too few objects, so liars cannot cause it. The records of a segment's children are in no block, so the sealer now stores them locally. After a start, each validator also copies them from the hot segments that an earlier release built.

**Open.** If an earlier release built a segment with children, and fewer than `t+1` of its objects remained at the upgrade, no disk has the children's sealing times. Computing them from the ballots needs the state of the ledger's clocks in a deleted snapshot; guessing that state was not tried. That subtree is not rebuilt; the disks keep and serve it until the hot windows fill. `TestObjectsAreRebuiltWithoutTheStoredChildren` is expected to fail.

**Test.** `TestChildrenThatAnEarlierReleaseOmittedAreStoredAfterAStart`, `TestObjectsThatAllStoresLostAreRebuiltFromTheDisks` and `TestObjectsAreRebuiltFromTheOnlyCurrentDisk`.

**Cost.** One more field in a peer message, and one record per 32 segments in the data directory.
