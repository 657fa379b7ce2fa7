# LC2: a search did not report deleted entries with future dates

Suspected by a model that checked client histories.

**Symptom.** By the code, a search from a time after the oldest retained entry counted as complete, although retention could have deleted later dates. No run showed it.

**Cause.** It assumed that dates never decrease.

**Fix.** If the deleted range has a correction, a search that begins before the highest corrected date is incomplete.

**Test.** `TestEntriesBeforeACorrectionMayHaveLaterDates` covers the condition, but not the request.

**Cost.** None.

**What remains.** Corrections before version 3 recorded no date.
