# V6-30: the deletion of the spare segment failed a sync

Found by seed 38 of the simulator, once its votes had texts.

**Symptom.** A fault deleted `log/spare` between its last fill and the start of the next segment. The sync failed with `file does not exist`, and the replica restarted. No data was lost.

**Cause.** The log trusted its count of the spare's bytes, and renamed the file.

**Fix.** The spare holds only zeros, so the log creates an empty segment instead.

**Test.** `TestDeletedSpareFailsNoSync` fails without the fix.
