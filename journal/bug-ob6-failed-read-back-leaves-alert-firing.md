# OB6: one failed read left the archive alert firing

**Found** by a model that tested the operator's tools.

**Symptom.** After one 503 on the read-back of the last supplement, `declog_archive_write_failing` stayed 1.

**Cause.** Only a write clears the error, and the retry found the object intact.

**Fix.** The supplement whose upload failed last is built again. Retention of its segment also clears the error.

**Test.** `TestFailedReadBackOfTheLastSupplementLeavesNoError`.

**Cost.** One more read of that segment.
