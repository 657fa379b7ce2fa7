# OA5, OA8: a read-only backup ignored later deletions and redactions

Found by a model that tested the operator's tools. `node --read-only` served evidence that was redacted after the backup. Once retention had deleted a segment of the backup, `log`, `search` and `audit` failed.

**Cause.** The replica knew only its ledger, although the anchor in its object store records both.

**Fix.** It reads its sealed anchor before it serves, adopts the redactions, and omits the deleted segments.
Without a readable anchor it cannot know of either. If retention has deleted all its segments, it reports the anchor's first retained index, and reads of those segments fail as expired.

**Test.** `TestBackupAppliesTheRedactionsAndDeletionsOfALaterAnchor` and `TestBackupWhoseSegmentsAreAllDeletedReportsThemAsExpired`.

**Cost.** The backup lacks the entry of such a redaction, so clients cannot verify the refusal, and `audit` lists the redacted entry as a failure.
