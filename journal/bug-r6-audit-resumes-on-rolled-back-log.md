# R6: a resumed audit passed a log that was rolled back

Found by a model that tested the operator's tools. `audit --state` reported 10 of 10 entries on a log that had been restored to 5, because the state held only an index, and a read beyond the end is empty.
The state now has the digest of its last entry, and a sweep resumes only if the log has that entry.

**Test.** `TestSweepDoesNotResumeOnAShorterOrDifferentLog`. **Cost.** One lookup and the field `last_entry_digest`. An earlier state is checked by its index alone.
