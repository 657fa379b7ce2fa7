# OB6: one failed read left the archive alert firing

**Found** by a model that tested the operator's tools.

**Symptom.** After one 503 on the read-back of the last supplement, `declog_archive_write_failing` stayed 1.

**Cause.** Only a write clears the error, and the retry found the object intact.

**Fix.** The supplement whose upload failed last is built again. Retention of its segment also clears the error. The last rebuilt object of a segment had the same bug; its error is now cleared once it is verified or deleted.

**Test.** `TestFailedReadBackOfTheLastSupplementLeavesNoError` and `TestFailedReadBackOfTheLastRebuiltObjectLeavesNoError`.

**Cost.** One more read of that segment.
