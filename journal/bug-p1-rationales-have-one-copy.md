# P1: rationales have one copy (partly fixed)

Known from the limits in the manual. Rationales were lost when a validator evicted data that it could not upload, with its object store, and when it left the committee.

**Cause.** Only the author stores a rationale, and a full hot window evicted regardless of it.

**Fix.** Rationales pass through a spool in the data directory, and eviction waits for that. After the loss of an object store, those in the hot window are uploaded again.

**Open.** Older rationales are still lost with their author's object store or membership. A handover was designed, but not built: a successor would read the digests from the sealed blocks, and ask the departed validator for the texts. A redaction forbids serving a listed entry's rationales to peers, and a departed validator cannot tell which those are, because it has no catalog and cannot read the archive. Erasure coding has the same conflict, because a part mixes the texts of many entries. Both need a format that locates rationales by entry.

**Test.** `TestRationalesSurviveEvictionDuringAnOutageOfTheObjectStore` and `TestRationalesOfTheHotWindowAreUploadedAgainAfterTheLossOfTheObjectStore`. `TestRationaleSurvivesItsAuthorsDiskAndObjectStore` is expected to fail.

**Cost.** One more local write per segment. The spool is outside the hot window, and grows while the object store is down.
