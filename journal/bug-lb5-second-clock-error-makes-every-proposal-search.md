# LB5: after a second short clock error, every proposal searched the archive

Found by a model that tested the fixes of the ledger.

**Symptom.** With the object stores down, nothing committed after the second of two clock errors of 3 s.

**Cause.** When the first error's keys left the duplicate window, the ledger counted them as forgotten with a wrong date, although it listed them. That record never ended.

**Fix.** Keys for which validators search anyway do not count, a correction that accounts for the record resets it, and a jump of ledger time no longer prunes the list.

**Test.** `TestShortClockErrorAfterAnEarlierOneMisdatesOnlyItsKeys`.

**Cost.** The list stays in snapshots for longer, by the cluster's total downtime.
