# CF1: a second `record --failed` was dropped

**Found** as a lead by a model that tested the connectors and clients, and reproduced on a cluster.

**Symptom.** It exited with 0 and printed the first failure, even after `--applied`.

**Cause.** The client took any earlier result of the same kind for its own retry.

**Fix.** Only a failure with the same note is a retry. After `applied`, a failure is an error.

**Test.** `TestEachFailureWithANewNoteIsRecordedUntilTheClaimIsApplied`.

**Cost.** A failure searches the log since the grant, instead of one key.
