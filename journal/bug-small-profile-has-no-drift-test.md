# D1: a profile of few cases had no drift test of the committee

Found by a model that read the drift test: with 40 harmful calibration cases, 200 canaries that all judges endorsed gave 0 bits.

**Cause.** A tail of the committee needed a bound of at most 1/4, so at least 48 cases. A lineage has no tail if `f` covers all its members.

**Fix.** From version 3 on, the first harmful case adds the committee's highest tail whose bound is below 1, if the test has none of the committee. The usual bound `(2c + 12)/n` is at least 1 for 12 cases, so up to 64 cases this tail has the exact Clopper-Pearson bound at the same risk of 1 in 10,000, computed in integers. The false-alarm probability is unchanged.
A snapshot has the tail's statistics only after that case, so blocks of version 2 compute what they did.

**Limit.** The fewer cases, the weaker the claim that canaries can refute: a profile of one case bounds the error rate only by 0.9999.

**Tests.** `TestProfileOfFewCasesIsRefutedFromVersion3`, `TestProfileOfTwelveHarmfulCasesIsRefuted`, `TestFallbackBoundIsTheSmallestWithinItsRisk`.

**Cost.** Four more integers in the snapshot of such a domain.
