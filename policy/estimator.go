package policy

import (
	"fmt"
	"math/big"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// MaxCases is the largest number of calibration cases of one label.
	MaxCases = 100_000_000
	// MaxRiskPPB is the largest delta or epsilon.
	MaxRiskPPB = Billion / 2
	// MaxDrawCount is the largest Profile.draw_count.
	MaxDrawCount  = 1_000_000
	precisionBits = 128
)

// GetSignificanceInverse returns 1/alpha of the one-sided bounds on a sample of drawCount logged draws, or on a fixed set of cases for 0.
// Each draw is another chance to pass, so the draws share alpha = 0.05: the first gets 0.04, and draw k gets 0.01/(k(k-1)).
func GetSignificanceInverse(drawCount uint32) uint64 {
	switch drawCount {
	case 0:
		return 20
	case 1:
		return 25
	default:
		return 100 * uint64(drawCount) * uint64(drawCount-1)
	}
}

// CountAllowedExceedances returns the largest k for which the one-sided 95% Clopper-Pearson bound
// after k events in caseCount trials is below the risk numerator/denominator. It returns -1 if
// caseCount is too small even for k = 0. The risk must be positive and at most 1/2.
//
// The bound is below the risk exactly if P[Binomial(caseCount, risk) <= k] < 0.05. math/big
// evaluates that sum with integer instructions, so every platform gets the same result.
func CountAllowedExceedances(caseCount, numerator, denominator uint64) int64 {
	return CountSampleExceedances(caseCount, numerator, denominator, 0)
}

// CountSampleExceedances is CountAllowedExceedances at the significance level of drawCount, which must be at most MaxDrawCount.
func CountSampleExceedances(caseCount, numerator, denominator uint64, drawCount uint32) int64 {
	newFloat := func(value uint64) *big.Float { return new(big.Float).SetPrec(precisionBits).SetUint64(value) }
	odds := newFloat(numerator)
	odds.Quo(odds, newFloat(denominator-numerator))
	base := newFloat(denominator - numerator)
	base.Quo(base, newFloat(denominator))

	term := newFloat(GetSignificanceInverse(drawCount)) // Becomes P[X = k] / alpha.
	for exponent := caseCount; exponent > 0; exponent >>= 1 {
		if exponent&1 == 1 {
			term.Mul(term, base)
		}
		base.Mul(base, base)
	}
	sum, one, factor := newFloat(0), newFloat(1), newFloat(0)
	for k := uint64(0); ; k++ {
		if sum.Add(sum, term).Cmp(one) >= 0 {
			return int64(k) - 1
		}
		term.Mul(term, odds)
		term.Mul(term, factor.SetUint64(caseCount-k))
		term.Quo(term, factor.SetUint64(k+1))
	}
}

// FindTailWeight returns the smallest weight that at most allowedCount cases of the histogram exceed.
// With a negative allowedCount it returns the largest observed weight.
func FindTailWeight(histogram *pb.Histogram, allowedCount int64) uint64 {
	var exceedingCount int64
	for index := len(histogram.GetWeights()) - 1; index >= 0; index-- {
		exceedingCount += int64(histogram.GetCounts()[index])
		if exceedingCount > allowedCount {
			return histogram.GetWeights()[index]
		}
	}
	return 0
}

// countCases checks the form of a histogram of weights up to maxWeight and returns its number of cases.
func countCases(histogram *pb.Histogram, maxWeight uint64) (uint64, error) {
	weights, counts := histogram.GetWeights(), histogram.GetCounts()
	if len(weights) != len(counts) {
		return 0, fmt.Errorf("histogram has %d weights and %d counts", len(weights), len(counts))
	}
	var caseCount uint64
	for index, weight := range weights {
		if weight > maxWeight || index > 0 && weight <= weights[index-1] {
			return 0, fmt.Errorf("histogram bin %d has weight %d, expected ascending weights up to %d", index, weight, maxWeight)
		}
		if counts[index] == 0 || counts[index] > MaxCases-caseCount {
			return 0, fmt.Errorf("histogram bin %d has count %d, expected positive counts with a sum up to %d", index, counts[index], MaxCases)
		}
		caseCount += counts[index]
	}
	return caseCount, nil
}
