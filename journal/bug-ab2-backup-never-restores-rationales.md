# AB2: a validator that was restored from a backup lacked its later rationales

Found by a model that tested the archive. It reported `history_complete` with 48 of 60 rationales unreadable.

**Cause.** The backup's progress listed nothing to restore, and catching up did not count as a loss.

**Fix.** The scan for a validator's own rationales starts a restoration wherever it lacks a block or a text.

**Test.** `TestRestoredBackupRestoresLaterRationales`.

**Cost.** A restoration of each segment in the catalog subtrees that contain those blocks.
