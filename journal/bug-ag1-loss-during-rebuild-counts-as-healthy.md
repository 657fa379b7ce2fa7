# AG1: an object store that was lost during its rebuild counted as healthy

Found by a model that tested the archive. 10 of 15 objects were absent, with `missing_segments` at 0.

**Cause.** After a failed upload, the deferred segment and the rest of the sweep formed one range, which the probe skips. The sweep then rebuilt the first and last objects, so later probes passed.

**Fix.** After each sweep, its first verified object is read again. If that is lost, all objects are checked. A rollback that keeps that object passes this check.

**Test.** `TestLossDuringARebuildWithADeferredSegmentIsRepaired`.

**Cost.** One read of a trailer per sweep. If that read fails, the sweep is repeated.
