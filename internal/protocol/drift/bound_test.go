package drift

import (
	"math"
	"testing"
)

func TestFallbackBoundIsTheSmallestWithinItsRisk(t *testing.T) {
	for caseCount := uint64(1); caseCount <= maxExactCaseCount; caseCount++ {
		for exceedingCount := range min(caseCount, 2) {
			bound, n := deriveFallbackBound(exceedingCount, caseCount), float64(caseCount)
			computeRisk := func(numerator uint64) float64 {
				p := float64(numerator) / float64(bound.denominator)
				return math.Pow(1-p, n) + float64(exceedingCount)*n*p*math.Pow(1-p, n-1)
			}
			if risk, nextRisk := computeRisk(bound.numerator), computeRisk(bound.numerator-1); risk > 1e-4 || nextRisk <= 1e-4 {
				t.Errorf("%d of %d cases: bound %v has the risk %g, and the next lower one %g", exceedingCount, caseCount, bound, risk, nextRisk)
			}
		}
	}
}
