# V5-173: Proposals are admitted while a lineage of two hangs

**Found** when a model restored the assertion on refusals in `TestLineageWithAHangingModelStopsCommitsUntilOperatorsWaiveIt`. With the minimum of 1 that L24 requires, nothing commits, but 250 proposals wait and none is refused after 20 s.

**State.** Open, and an expected failure in that test. The cause was not examined. [V5-172](v5-172-cost-of-required-minimums.md) has the other costs of the minimums.
