# P24: a long block interval broke the 10 s

Known from [the earlier fix](consensus.md#p24-long-leader-timeout), which lowered a stored leader timeout only as far as four block intervals.

**Symptom.** With `block_interval_ms` at 1 s, five stalling leaders stopped commits for over 10 s.

**Cause.** The block interval had no limit of its own. The budget of 9.8 s also left no time for the blocks of the first commit, so a permitted pair, such as 246 ms and 987 ms, could exceed the 10 s by calculation.

**Fix.** `genesis.Log.GetBlockInterval` lowers the interval until four of them fit into the leader timeout's limit. That limit leaves eight block intervals to the first commit. The ledger reads neither value, so replay is unchanged.

**Test.** `TestStoredLongBlockIntervalResumesWithinTenSeconds`, which was an expected failure.

**Cost.** From `f` = 5, blocks are at most 208 ms apart under load, whatever is configured. Intervals of up to 20 ms change nothing.
