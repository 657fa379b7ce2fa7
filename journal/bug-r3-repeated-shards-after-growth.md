# R3: repeated shards counted twice after growth (partly fixed)

Found by a model that tested the operator's tools. After growth from 4 to 5 validators, `least_redundancy` was 3, but `recover` restored nothing from the stores of validators 0 and 4.

**Cause.** A larger committee repeats the shards of earlier data, so those two hold the same one. The status and the eviction check counted holders instead of distinct shards.

**Fix.** That of N10: the status now reports 2.

**Open.** Not every set of `t+1` stores restores data from before a change of the committee's size. An additional parity shard would have no proof under the sealed root, so that needs another format. That was not tried.

**Test.** `TestRedundancyCountsARepeatedShardOnce`. `TestAnyTPlusOneObjectStoresServeHistoryAfterGrowth` is expected to fail.

**Cost.** None.
