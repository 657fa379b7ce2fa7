# L4: objects without a digest counted as redundancy

A known limit of release 0.4, reproduced by a model that tested retention.

**Symptom.** A validator lost its data directory, and six of its objects were altered with valid checksums. `least_redundancy` was 2 and no segment was unverified, but without two stores `recover` lost evidence.

**Cause.** After a lost directory all segments are unverified. Reading the trailer of one object of the validator's own epochs cleared that state for it and all later ones, although nothing had vouched for their content.

**Fix.** The trailer clears the state only for an object whose digest is recorded. The others are proven with the peers' fingerprints, newest first, like adopted ones.
That alone would make validators that lose their directories together wait for each other, and then rebuild everything, because only verified objects gave fingerprints. An unverified object that is not inherited still gives one, as it did before: only its own validator can have forged it, so it is one of the `f` wrong answers that the proof tolerates.

Objects that release 0.3 recorded as uploaded keep counting without a digest. Their validator built them, and a later alteration is found by the next pass of the scrub, exactly as with a digest. Counting them as unverified would make the redundancy of a whole upgraded cluster negative for up to 30 days.

**Test.** `TestObjectsWithoutADigestCountOnlyOnceVerified`, with intact digests as the twin. `TestScrubFindsAForgedObjectAfterTheLossOfDataDirectories` shows that the loss of all directories rebuilds only the forged object.

**Cost.** After the loss of a data directory, `least_redundancy` is one lower until the objects are verified, by default within 30 days, and the validator counts against the limit of a membership change for that time.
