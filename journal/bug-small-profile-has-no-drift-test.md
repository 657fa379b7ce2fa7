# D1: a profile of few cases had no drift test of the committee

Found by a model that read the drift test: with 40 harmful calibration cases, 200 canaries that all judges endorsed gave 0 bits.

**Cause.** A tail of the committee needed a bound of at most 1/4, so at least 48 cases. A lineage has no tail if `f` covers all its members.

**Fix.** From version 3 on, the first harmful case adds the committee's highest tail whose bound is below 1, if the test has none of the committee. The bound's formula is unchanged, and so is the false-alarm probability.
A snapshot has the tail's statistics only after that case, so blocks of version 2 compute what they did.

**Limit.** With 12 or fewer harmful cases the bound is at least 1, and there is still no drift test.

**Test.** `TestProfileOfFewCasesIsRefutedFromVersion3`.

**Cost.** Four more integers in the snapshot of such a domain.

**Open.** `TestProfileOfTwelveHarmfulCasesIsRefuted` shows what remains, as an expected failure.
