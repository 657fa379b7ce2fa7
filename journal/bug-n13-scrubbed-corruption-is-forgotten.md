# N13: corruption that the scrub had found was forgotten

Found by a model that tested the archive. An object was truncated in three of four stores. Every scrub logged it, but the redundancy stayed positive, and eviction deleted the last copy.

**Cause.** The record was dropped after each of the first 59 failed rebuilds, and at the end of a pass. After a restart, a check of the trailer alone cleared it too.

**Fix.** Corrupt segments are a list that is saved with each snapshot and checked in turn. Only a rebuild or a good read of the whole object removes one.

**Test.** `TestCorruptObjectCountsAsMissingUntilItIsRebuilt`.

**Cost.** One more field in the saved progress.
