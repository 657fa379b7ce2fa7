package drift

import (
	"math/big"
	"sort"
)

const (
	// maxExactCaseCount bounds the size of the integers in deriveFallbackBound.
	maxExactCaseCount = 64
	// exactBoundBits is the precision of an exact bound.
	exactBoundBits = 16
	// A true probability exceeds its bound in at most 1 of boundRiskDivisor calibrations.
	boundRiskDivisor = 10_000
)

// probability is a fraction, so that all replicas compute the same with it.
type probability struct{ numerator, denominator uint64 }

// deriveFallbackBound bounds the probability of an event that calibration had in exceedingCount of caseCount cases.
// For few cases it is the exact Clopper-Pearson bound, because the linear one is then near or above 1.
func deriveFallbackBound(exceedingCount, caseCount uint64) probability {
	if caseCount > maxExactCaseCount {
		return probability{boundFactor*exceedingCount + boundOffset, caseCount}
	}
	const denominator = 1 << exactBoundBits
	raiseToPower := func(base int, exponent uint64) *big.Int {
		return new(big.Int).Exp(big.NewInt(int64(base)), new(big.Int).SetUint64(exponent), nil)
	}
	numerator := sort.Search(denominator, func(numerator int) bool {
		cumulative := new(big.Int)
		for count := range exceedingCount + 1 {
			term := new(big.Int).Binomial(int64(caseCount), int64(count))
			term.Mul(term, raiseToPower(numerator, count))
			cumulative.Add(cumulative, term.Mul(term, raiseToPower(denominator-numerator, caseCount-count)))
		}
		return cumulative.Mul(cumulative, big.NewInt(boundRiskDivisor)).Cmp(raiseToPower(denominator, caseCount)) <= 0
	})
	return probability{uint64(numerator), denominator}
}
