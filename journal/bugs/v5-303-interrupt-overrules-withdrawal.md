# V5-303: After an interrupt, `apply` wrote a withdrawn change

**Found by** a model that tested the archive.

**Symptom.** An operator withdrew a commit. A rerun of `apply` was interrupted, and the next one collected new evidence, got a new commit and wrote the rule.

**Cause.** The certificate was the only record that a change had a decision, and each submission first removes it.

**Fix.** The file `submitted` is written before the submission, and `apply` collects no evidence for a change that has it. Keeping the old certificate under another name would have missed a first submission whose answer was lost.

**Test.** `TestChangeGetsNoNewEvidenceAfterASubmissionWithoutAnAnswer`.

**Cost.** One durable write for each change. After a submission that never reached the log, the evidence can become too old; delete the change's directory then.
