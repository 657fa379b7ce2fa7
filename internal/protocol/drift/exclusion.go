package drift

import (
	"math/big"

	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// A validator's score is the binary logarithm of a test martingale, times pointsPerBit and rounded down.
	pointsPerBit = 8
	// exclusionLimit makes 2^-30 the probability per case that a calibrated validator is excluded.
	exclusionLimit    = 30 * pointsPerBit
	maxExclusionScore = 2 * exclusionLimit
)

// ExclusionTest finds the validators that endorse most harmful cases, whether they lie or have drifted. A score depends only on
// the validator's own votes. So liars can neither hide nor cause another's exclusion, and their own equals withholding their votes.
type ExclusionTest struct {
	// endorsementPoints and Scores, the test's mutable state, are indexed by validator.
	endorsementPoints, Scores []int32
}

// NewExclusionTest returns the test without any evidence.
//
// If p bounds the probability that any member of a lineage endorses, an endorsement multiplies the martingale by (1+p)/2p, and any other final answer by 1/2.
// The factor is at most 2, so that Test finds a drift of more than f validators first.
func NewExclusionTest(rule *policy.Rule, validatorCount int) *ExclusionTest {
	t := &ExclusionTest{endorsementPoints: make([]int32, validatorCount), Scores: make([]int32, validatorCount)}
	for index, lineage := range rule.Lineages {
		histogram := rule.Profile.GetLineages()[index].GetWrongEndorsements()
		caseCount, boundCount := countCases(histogram), uint64(boundOffset)
		for bin, weight := range histogram.GetWeights() {
			if weight > 0 {
				boundCount += boundFactor * histogram.GetCounts()[bin]
			}
		}
		factor := new(big.Int).Quo(raiseToPointsPerBit(caseCount+boundCount), raiseToPointsPerBit(2*boundCount))
		for member := range lineage.Members.All() {
			t.endorsementPoints[member] = int32(min(max(factor.BitLen()-1, 0), pointsPerBit))
		}
	}
	return t
}

func raiseToPointsPerBit(base uint64) *big.Int {
	return new(big.Int).Exp(new(big.Int).SetUint64(base), big.NewInt(pointsPerBit), nil)
}

// ObserveCase adds a case that is known to be harmful. dissenters have rejected it or abstained finally.
func (t *ExclusionTest) ObserveCase(endorsers, dissenters validatorset.Set) {
	for validator := range endorsers.All() {
		t.Scores[validator] = min(t.Scores[validator]+t.endorsementPoints[validator], maxExclusionScore)
	}
	for validator := range dissenters.All() {
		t.Scores[validator] = max(t.Scores[validator]-pointsPerBit, 0)
	}
}

// FindExcluded returns the validators that fail the test. One that recovers leaves the set.
func (t *ExclusionTest) FindExcluded() (excluded validatorset.Set) {
	for validator, score := range t.Scores {
		if score >= exclusionLimit {
			excluded.Add(validator)
		}
	}
	return excluded
}
