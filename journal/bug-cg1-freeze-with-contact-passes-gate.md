# CG1: a freeze tag that named a contact let a rule pass

**Found** by a model that tested the connectors' fixes.

**Symptom.** With `Status = "Under change freeze, contact netops"` on its group, a separate rule committed.

**Cause.** The fix of CE3 ignored each tag in which a word such as "contact" followed the restriction, whatever the punctuation.

**Fix.** Such a phrase is ignored only in a key or as the whole value. An explicit value blocks the plan despite a final clause that begins with "contact", "runbook" or "see". Other mentions escalate.

**Test.** `TestFreezeTagThatNamesAContactAppliesToRules`.

**Cost.** A value such as "see the change freeze calendar" escalates.
