# LC2: a search did not report deleted entries with future dates

Suspected by a model that checked client histories.

**Symptom.** By the code, a search from a time after the oldest retained entry counted as complete, although retention could have deleted later dates. No run showed it.

**Cause.** It assumed that dates never decrease.

**Fix.** If the deleted range has a correction, a search that begins before the highest corrected date is incomplete.

**Test.** `TestEntriesBeforeACorrectionMayHaveLaterDates` covers the condition, but not the request.

**Cost.** None.

**What remains.** Corrections before version 3 recorded no date. The first block of version 3 derives one from the admitted expiries, which misses a fast period without an admission or a claim.
`TestVersion2CorrectionBoundsTheDatesOfAPeriodWithoutAdmissions` is an expected failure. The deleted entries were the only record of that date, and are older than the retention period in real time.
Without it, the only safe answer is that every search from before the correction's index is incomplete, for good, which is worse. Storing the date before the deletion was not tried.
