# CD3: values beyond 4 KiB hid a legal hold

**Found** by a model that tested the connectors and clients.

**Symptom.** The deletion of a log group with 50 tags committed without them, and passed after an approval.

**Cause.** The check of restrictions took the values before their truncation for those that judges see.

**Fix.** It takes them afterwards.

**Test.** `TestRestrictionAmongOversizedTagsBlocksThePlan`.

**Cost.** Such a plan fails without an entry.
