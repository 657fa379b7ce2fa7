package policy

import (
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// computeUpperBound is the textbook form of the one-sided 95% Clopper-Pearson bound.
func computeUpperBound(eventCount, caseCount uint64) float64 {
	if eventCount == caseCount {
		return 1
	}
	return distuv.Beta{Alpha: float64(eventCount + 1), Beta: float64(caseCount - eventCount)}.Quantile(0.95)
}

func TestCountAllowedExceedances(t *testing.T) {
	for _, test := range []struct {
		caseCount, riskPPB uint64
		expected           int64
	}{{0, MaxRiskPPB, -1}, {58, 50_000_000, -1}, {59, 50_000_000, 0}, {29_955, 100_000, -1}, {29_956, 100_000, 0}, {MaxCases, 1, -1}} {
		if actual := CountAllowedExceedances(test.caseCount, test.riskPPB, Billion); actual != test.expected {
			t.Errorf("%d cases at %d ppb allow %d exceedances, expected %d", test.caseCount, test.riskPPB, actual, test.expected)
		}
	}
}

func TestMeasuredBudgetMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 500 {
		histogram := &pb.Histogram{}
		var caseCount uint64
		for weight := range uint64(20) {
			if count := random.Uint64N(1 + 4000>>weight); count > 0 {
				histogram.Weights, histogram.Counts = append(histogram.Weights, weight), append(histogram.Counts, count)
				caseCount += count
			}
		}
		riskPPB := 1 + random.Uint64N(MaxRiskPPB>>random.IntN(14))
		expected := -1
		for budget := 20; budget >= 0; budget-- {
			var exceedingCount uint64
			for index, weight := range histogram.Weights {
				if weight > uint64(budget) {
					exceedingCount += histogram.Counts[index]
				}
			}
			if computeUpperBound(exceedingCount, caseCount) < float64(riskPPB)/Billion {
				expected = budget
			}
		}
		actual := measureBudget(histogram, CountAllowedExceedances(caseCount, riskPPB, Billion), 0)
		if actual.IsSupported != (expected >= 0) || actual.IsSupported && actual.Measured != uint64(expected) {
			t.Fatalf("%v at %d ppb: budget is %+v, expected %d", histogram, riskPPB, actual, expected)
		}
	}
}

func TestThresholdRangeMatchesInequalities(t *testing.T) {
	for total := 1; total <= 24; total++ {
		for byzantine := range total + 1 {
			for wrong := range total + 1 {
				for unusable := range total + 1 {
					lowest, highest := FindThresholdRange(uint64(total), uint64(byzantine), uint64(wrong), uint64(unusable))
					for q := range total + 2 {
						isAdmissible := q > byzantine+wrong && 2*q-total > byzantine && q <= total-byzantine-unusable && 3*q > 2*total
						if isAdmissible != (lowest <= uint64(q) && uint64(q) <= highest) {
							t.Fatalf("W=%d F=%d e=%d u=%d: range is %d to %d, but q=%d admissible is %t", total, byzantine, wrong, unusable, lowest, highest, q, isAdmissible)
						}
					}
				}
			}
		}
	}
}

// The values are from Table 5 of arXiv 2607.16109, with N = 7 and f = 1.
func TestThresholdRangeReproducesPaper(t *testing.T) {
	if lowest, highest := FindThresholdRange(7, 1, 5, 2); lowest != 7 || highest != 4 {
		t.Errorf("e=5 u=2: range is %d to %d, expected 7 to 4", lowest, highest)
	}
	if lowest, highest := FindThresholdRange(7, 1, 2, 1); lowest != 5 || highest != 5 {
		t.Errorf("e=2 u=1: range is %d to %d, expected 5 to 5", lowest, highest)
	}
}

func TestDeriveBudgetsAppliesFloors(t *testing.T) {
	validators := buildValidators([]uint32{3, 2, 1}, []uint32{2, 2}, []uint32{5}, []uint32{5}, []uint32{5}, []uint32{5})
	validators[3].Sources, validators[5].Sources = []string{"wiki"}, []string{"wiki"}
	budgets, err := DeriveBudgets(buildErrorFreeProfile(validators, Billion, 4), requireWeights(t, validators, 1, Billion))
	require.NoError(t, err)
	for name, pair := range map[string][2]uint64{
		"e, the users of one source":           {budgets.WrongEndorsements.Weight, 7},
		"u, the outage reserve":                {budgets.UnusableVotes.Weight, 4},
		"r_l, the heaviest member":             {budgets.Lineages[0].WrongRejections.Weight, 3},
		"u_l of a lineage above the reserve":   {budgets.Lineages[0].Abstentions.Weight, 3},
		"u_l of a lineage within the reserve":  {budgets.Lineages[1].Abstentions.Weight, 4},
		"q, the largest admissible: W - F - u": {budgets.MaxThreshold, 21},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %d, expected %d", name, pair[0], pair[1])
		}
	}
}
