# V5-482: after a key rotation, commands failed on an earlier read-only backup

Found by a model that tested the operators' tools.

**Symptom.** A backup, a key rotation and the procedure after a loss of entries. If retention had deleted any entry, `log`, `audit` and `export` failed at index 0. `recount` failed in any case, on "a configuration of epoch 2, expected 3".

**Cause.** The validators have their rotated keys, so the client learns the later epoch from them. It then dropped each status and refused each configuration of the backup's epoch. Without statuses, the first retained index was 0.

**Fix.** A survey keeps a read-only validator's status of an earlier epoch apart from the current ones. The first retained index, the lost entries and an entry's protocol version use it, and membership changes do not.
A configuration of an earlier epoch counts if its validator says that it is read-only. More than `f` must still agree on it.

Adding those statuses to `Survey.Statuses` was rejected: a backup's "history complete" could then have permitted a removal.

**Tests.** `TestBackupOfAnEarlierEpochReportsItsStatusAndConfiguration` and `TestFirstRetainedIndexCountsBackupsOfAnEarlierEpoch`.

**Cost.** One status request for each configuration of an earlier epoch.
