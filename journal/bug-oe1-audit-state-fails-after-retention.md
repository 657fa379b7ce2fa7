# OE1: `audit --state` failed once retention had deleted its last entry

Found by a model that tested the operator's tools. Once that entry had also left the hot windows, every run exited with 1: "the log is not shown to have the audited entry".

**Cause.** The check of R6 and the resumed read ignored retention.

**Fix.** A resumed sweep begins no earlier than the first retained index that more than `f` validators report, as a new one does. It counts the entries in between as `expired`, not as verified.
An earlier failure of a deleted entry keeps its cause and exit code 1, so retention hides no finding.

**Tests.** `TestSweepResumesAfterRetentionDeletedItsLastEntry` and `TestSweepComparesItsLastEntryIfThatIsTheFirstRetained`.

**Cost.** The field `expired`. A state whose last entry is deleted cannot detect another history.
