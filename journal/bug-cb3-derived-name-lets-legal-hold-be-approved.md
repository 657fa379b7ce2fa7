# CB3: a deletion under a hidden legal hold could be approved

Found by a model that tested the connectors. It was a regression from the fix of Y5.

**How it showed.** The deletion of a log group whose name derived from `aws_default_tags` escalated without showing its legal hold, and passed the gate after an approval.

**Cause.** `addDeletionChange` skipped `addChange`, and with it the check of restrictions, if the ARN was masked.

**Fix.** It passes the actual ARN as a sensitive value, so the command fails. The check for a deleted source of a copy had the same mistake, and also reads the actual value.

**Tests.** `TestRestrictionThatJudgesCannotSeeBlocksThePlan` and `TestDeletionOfASourceAndItsCopyEscalatesWithASensitiveReference`.

**Cost.** Such a plan fails without an entry, so operators cannot approve it.
