# R3: repeated shards counted twice after growth (partly fixed)

Found by a model that tested the operator's tools. After growth from 4 to 5 validators, `least_redundancy` was 3, but `recover` restored nothing from the stores of validators 0 and 4.

**Cause.** A larger committee repeats the shards of earlier data, so those two hold the same one. The status and the eviction check counted holders instead of distinct shards.

**Fix.** The status counts distinct shards, as for N10. If `t+1` objects can be `d` shards short, each validator also stores a supplement: its shard, in the current committee's code, of `d` rows of the segment's code that nobody holds. Any `t+1` stores restore those rows, and so the data, which is verified against the sealed root. That serves a growth and a shrink alike. Reads, repairs and `recover` use supplements only after the objects have not sufficed. The ledger is unchanged.

A supplement's stripe mixes adjacent bundles, so one that is built after a redaction would not match earlier ones. A redaction therefore rebuilds the supplements of its segments.

**Rejected.** A second sealed shard for every holder doubles the space. Further parity rows for the added holders alone do not help after a shrink.

**Open.** The gap remains until the supplements are built. Each validator reads all earlier data, because a peer's computation cannot be verified. At the full repair rate that would be 64 rebuilds at once, so they share it, and an archive of petabytes never finishes. `TestAnyTPlusOneObjectStoresServeHistoryAtTheEndOfTheHandover` is expected to fail.

**Test.** `TestRedundancyCountsARepeatedShardOnce`, `TestAnyTPlusOneObjectStoresServeHistoryAfterGrowth`, `TestAnyTPlusOneObjectStoresAreRecoverableAfterAChangeOfSize` and `supplement_test.go`. After a real cluster shrank from 7 to 6, `recover` passed with all 15 pairs of stores, and without the fix with none.

**Cost.** `d/(t+1)` more space for earlier data, and the traffic of one rebuild until the supplements are built.
