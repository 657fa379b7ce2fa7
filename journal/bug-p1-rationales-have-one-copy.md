# P1: rationales have one copy (partly fixed)

Known from the limits in the manual. Rationales were lost when a validator evicted data that it could not upload, with its object store, and when it left the committee.

**Cause.** Only the author stores a rationale, and a full hot window evicted regardless of it.

**Fix.** Rationales pass through a spool in the data directory, and eviction waits for that. After the loss of an object store, those in the hot window are uploaded again. Each validator also copies the previous one's parts of each sealed segment, and restores those of its own index from the next, so they survive a lost store and a replacement. A part mixes the texts of many entries, so no peer gets those of a segment with votes on a redacted entry.

**Open.** They are lost with two adjacent validators, and a departing one takes those along that were not yet sealed and copied. It cannot hand them over, because without a catalog it cannot tell which are redacted. Copies at `t` peers would take 22 times the space, and erasure coding needs a format that locates rationales by entry.

**Test.** `TestRationalesSurviveEvictionDuringAnOutageOfTheObjectStore` and `TestRationalesOfTheHotWindowAreUploadedAgainAfterTheLossOfTheObjectStore`. `TestRationalesSurviveTheLossOfEachValidatorInTurn` and `TestRationalesOfARedactedEntryAreNotCopied` cover the copies. `TestRationaleSurvivesTheLossOfTwoAdjacentValidators` is expected to fail.

**Cost.** Rationales take twice the space, and about ten more requests per segment. Copies are not verified, so a liar can store up to 24 MiB per segment at each adjacent validator. One more local write per segment. The spool is outside the hot window, and grows while the object store is down.
