# N46: a validator that endorsed every canary was not excluded

Found by a model that tested the ledger.

**Symptom.** One member of a lineage had endorsed half of the harmful calibration cases. Another then endorsed 200 canaries in a row, and kept its vote.

**Cause.** A profile has no rate per validator, so the test bounds it by the probability `p` that any member errs. A rejection always halved the score, which left an endorsement no points once `p` neared 1.

**Fix.** An endorsement gives at least 7/8 of a bit, so 35 in a row exclude. Where `p` does not allow that, a rejection subtracts more, up to 21/8 bits, so that the score remains a supermartingale. A floor alone would lose that bound.
`p` is limited to 1/2, because the manual promises to exclude a validator that endorses well over half, and one liar can raise `p` to 1.

**Tests.** `TestEndorserIsExcludedAlthoughItsLineageErredOftenInCalibration`. `TestScoreIsASupermartingaleUpToTheCalibratedRateOrOneHalf` checks both properties for every error count.

**Cost.** Blocks of version 3. The bound of 2^-30 on a false exclusion no longer covers a validator that endorses more than half of the harmful cases, even if calibration measured that.
From three quarters on it is excluded, and a lineage of such validators then misses its minimum.
