# V5-16: another spelling in a votes file disabled its checks

Found by models that tested calibration and the manual.

**Symptom.** With the reason `judge-timeout`, failed calls of 12 of 15 judges counted as abstentions. With the columns `judgedAt` or `policyDigest`, expired votes or those of another policy gave a profile.

**Cause.** An unknown reason became "none", which counted as an answer, and an unknown column was ignored.

**Fix.** Names and reasons are compared without case and separators. An unknown reason, or a reason beside another verdict, is an error. So is a column within two edits of an optional one that the file lacks. Other columns stay ignored, because exports have them.

**Test.** `TestNoSpellingDisablesAColumn` mutates each optional header. Also `TestUnknownOrContradictoryAbstentionReasonIsAnError`.

**Cost.** Some files need an edit.
