# A replaced leader kept overdue ballots

Found by a model that ran `TestStateDoesNotGrowWithHistory` on other seeds. On some, 1 to 8 KB remained after a partition.

**Cause.** Only building a block removed an overdue ballot from the pool. A leader that was replaced first kept up to two per author until it led again. Its pool thus always had content, so on an idle chain it sent 16 progress reports a second instead of 0.8.

**Fix.** A replica drops them when it enters a term that it does not lead. Their holders offer them to each new leader.

**Test.** `TestReplacedLeaderDropsOverdueBallots`.

**Cost.** None.
