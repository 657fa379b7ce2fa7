# V5-173: Proposals are admitted while a lineage of two hangs

**Found** when a model restored the assertion on refusals in `TestLineageWithAHangingModelStopsCommitsUntilOperatorsWaiveIt`. With the minimum of 1 that L24 requires, nothing commits, but 250 proposals wait and none is refused after 20 s.

**Cause.** A validator reports how many further cases its judge would start within 2 s. That came from the mean duration of the calls that had ended, and a call that hangs never ends. After fast calls, the two validators went on reporting thousands of free slots.
Release 0.4 hid this: with a minimum of 0, each commit waited for the judge timeout, and those late decisions throttled admission. Now there are no decisions to observe.

**Fix.** While all slots are in use, a call is taken to last at least the time since the last one started.

**Test.** The simulator's test has its assertion on refusals again. `TestJudgeThatHangsAfterFastCallsHasNoFreeSlots` covers the queue.

**Cost.** None seen. [V5-172](v5-172-cost-of-required-minimums.md) has the other costs of the minimums.
