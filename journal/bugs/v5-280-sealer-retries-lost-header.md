# V5-280: a lost header stopped a validator's sealing for good

Suspected by a model that read the archive's code, and shown by a test.

**Symptom.** If the header of an old segment was unreadable, a validator with a new disk never uploaded or acknowledged another segment. With more than `t` of those, sealing would stop.

**Cause.** The sealer starts at segment 0, and needs each sealed segment's record from a later header. It left a segment to the repair if local data was missing, but retried a failed read forever.

**Fix.** After a minute of failures, it leaves that segment to the repair too, and doubles the number of skipped segments. They count as missing.

**Test.** `TestSealerPassesSealedSegmentsWhoseHeadersAreLost`. A first version passed without the fix, because the ledger's catalog had the records of all its few segments.

**Cost.** In a longer outage of the object stores, a validator that is behind restores such segments from its peers afterwards, instead of building them.
