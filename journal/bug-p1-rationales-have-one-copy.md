# P1: rationales have one copy (partly fixed)

Known from the limits in the manual. Rationales were lost when a validator evicted data that it could not upload, with its object store, and when it left the committee.

**Cause.** Only the author stores a rationale, and a full hot window evicted regardless of it.

**Fix.** Rationales pass through a spool in the data directory, and eviction waits for that. After the loss of an object store, those in the hot window are uploaded again. Each validator also copies the previous one's parts of each sealed segment, and restores those of its own index from the next, so they survive a lost store and a replacement. A part mixes the texts of many entries, so no peer gets those of a segment with votes on a redacted entry.

**Handover.** A departing validator took along what was not yet sealed and copied. Its successor now copies the rationales of its hot window, and those of its object store if the validator with the copy departs too. `history_complete` waits for that, but a departed validator may be down or faulty, so only until it has been silent for 15 s, and at most an hour. It has no catalog. It finds the blocks with votes on a redacted entry in its hot window, and withholds its archived parts up to the last redacted entry.

**Open.** Rationales are lost with the object stores of two adjacent validators, and unsealed ones with their author's disk. Copies at `t` peers would take 22 times the space. Erasure coding would need 4,096 shards per segment, their own repair, and a format that locates rationales by entry. Neither was built.

**Test.** `TestRationalesSurviveEvictionDuringAnOutageOfTheObjectStore` and `TestRationalesOfTheHotWindowAreUploadedAgainAfterTheLossOfTheObjectStore`. `TestRationalesSurviveTheLossOfEachValidatorInTurn` and `TestRationalesOfARedactedEntryAreNotCopied` cover the copies, and `TestSuccessorTakesOverUnsealedRationalesThatAreNotRedacted` and `TestEvictedRationalesSurviveTheDepartureOfTwoAdjacentValidators` the handover. `TestRationaleSurvivesTheLossOfTwoAdjacentValidators` is expected to fail.

**Cost.** The handover from a validator that is down takes at least 15 s. Rationales take twice the space, and about ten more requests per segment. Copies are not verified, so a liar can store up to 24 MiB per segment at each adjacent validator. One more local write per segment. The spool is outside the hot window, and grows while the object store is down.
