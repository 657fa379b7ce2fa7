# CH3: a tag that refers to a freeze calendar blocked rules

**Found** by a model that tested the connectors' fixes.

**Symptom.** `Change freeze - see the calendar for dates` made each command fail.

**Cause.** The fix of CG1 ignored a clause that starts with "see", so the rest was an explicit freeze.

**Fix.** Such a value is ambiguous, and escalates.

**Test.** `TestTagThatRefersToAFreezeCalendarBlocksNoRule`.

**Cost.** `Change freeze, see CHG-12` escalates too.
