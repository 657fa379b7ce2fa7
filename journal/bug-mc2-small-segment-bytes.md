# MC2: a small `segment_bytes` caused endless seals, or none

Found by a model that tested the fix of [the seal loop](bug-seals-keep-an-idle-log-busy.md). With 1,024 bytes, an idle log sealed 105 segments in 30 s. With 3 bytes it sealed none.

**Cause.** The blocks of one seal filled the next segment. Below 4 bytes, the limit of a stripe was 0, so the builder closed empty stripes without end.

**Fix.** With blocks of version 3, the size limit of a segment is at least 8 KiB. An empty stripe never exceeds its limit.

**Rejected.** Refusing such a genesis, because existing logs must still open.

**Test.** `TestSmallSegmentsAreSealedAtABoundedRate`.

**Cost.** A `segment_bytes` below 8 KiB gives larger segments than it names.
