# AG1: an object store that was lost during its rebuild counted as healthy

Found by a model that tested the archive. 10 of 15 objects were absent, with `missing_segments` at 0.

**Cause.** After a failed upload, the deferred segment and the rest of the sweep formed one range, which the probe skips. The sweep then rebuilt the first and last objects, so later probes passed.

**Fix.** After each sweep, its objects are read again. If one is lost, all objects are checked. A first version read only the first, and missed a rollback that kept it.

**Test.** `TestLossDuringARebuildWithADeferredSegmentIsRepaired` and `TestRollbackDuringARebuildThatKeepsTheFirstObjectIsRepaired`.

**Cost.** A sweep reads each trailer twice, and `history_complete` waits for that.
