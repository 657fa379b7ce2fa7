# R3: repeated shards counted twice after growth (partly fixed)

Found by a model that tested the operator's tools. After growth from 4 to 5 validators, `least_redundancy` was 3, but `recover` restored nothing from the stores of validators 0 and 4.

**Cause.** A larger committee repeats the shards of earlier data, so those two hold the same one. The status and the eviction check counted holders instead of distinct shards.

**Fix.** That of N10: the status now reports 2.

**Open.** Not every set of `t+1` stores restores data from before a change of the committee's size. No assignment of the sealed shards fixes that at the same size. After growth from 61 to 62, the new validator and any 20 others must have 21 distinct shards, so it would have to hold 21. After a shrink, `t+1` stores hold fewer bytes than the data.
The Cauchy code has further parity rows, but they have no proof under the sealed root, so every unit would need the subset search of P20, and a shrink would remain. That was not built. A membership change is refused unless earlier data survives `t` losses.

**Test.** `TestRedundancyCountsARepeatedShardOnce`. `TestAnyTPlusOneObjectStoresServeHistoryAfterGrowth` is expected to fail.

**Cost.** None.
