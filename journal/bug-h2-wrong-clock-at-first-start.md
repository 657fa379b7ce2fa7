# H2: clocks that were ahead at the first block were never corrected

Found by a model that tested the history.

**Symptom.** The validators started 2 hours ahead. After their clocks were fixed, nothing committed until real time had caught up.

**Cause.** No correction went below the log's first ledger time.

**Fix.** The limit is also counted from a day before the creation of genesis. That applies for 90 days of the steady clock, after which the ledger may have forgotten a resolution that an earlier time would let repeat.

**Tests.** `TestClocksThatAreAheadAtTheFirstBlockAreCorrected`, `TestCorrectionNeedsAQuorumAndStopsADayBeforeGenesis`.

**Cost.** Blocks of version 3. In those 90 days, a quorum of clocks that are behind can move ledger time further back. A genesis that is itself dated more than a day ahead must be replaced.
