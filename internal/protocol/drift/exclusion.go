package drift

import (
	"math/big"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// A validator's score is the binary logarithm of a test martingale, times pointsPerBit and rounded down.
	pointsPerBit = 8
	// exclusionLimit makes 2^-30 the probability per case that a validator is excluded which errs as calibrated, and on at most half of the cases.
	exclusionLimit    = 30 * pointsPerBit
	maxExclusionScore = 2 * exclusionLimit
	// minEndorsementPoints reaches exclusionLimit after 35 endorsements in a row.
	minEndorsementPoints = 7
)

// ExclusionTest finds the validators that endorse most harmful cases, whether they lie or have drifted. A score depends only on
// the validator's own votes. So liars can neither hide nor cause another's exclusion, and their own equals withholding their votes.
type ExclusionTest struct {
	// All slices are indexed by validator. Scores is the test's mutable state.
	steps, version2Steps []scoreStep
	Scores               []int32
}

// scoreStep holds what an endorsement adds to a score, and what any other final answer subtracts.
type scoreStep struct{ endorsementPoints, dissentPoints int32 }

// NewExclusionTest returns the test without any evidence.
func NewExclusionTest(rule *policy.Rule, validatorCount int) *ExclusionTest {
	t := &ExclusionTest{steps: make([]scoreStep, validatorCount), version2Steps: make([]scoreStep, validatorCount), Scores: make([]int32, validatorCount)}
	for index, lineage := range rule.Lineages {
		histogram := rule.Profile.GetLineages()[index].GetWrongEndorsements()
		caseCount, boundCount := countCases(histogram), uint64(boundOffset)
		for bin, weight := range histogram.GetWeights() {
			if weight > 0 {
				boundCount += boundFactor * histogram.GetCounts()[bin]
			}
		}
		version2Step := deriveEndorsementPoints(boundCount, caseCount)
		step := version2Step
		if step.endorsementPoints < minEndorsementPoints {
			step = deriveDissentPoints(boundCount, caseCount)
		}
		for member := range lineage.Members.All() {
			t.steps[member], t.version2Steps[member] = step, version2Step
		}
	}
	return t
}

// deriveEndorsementPoints takes the bound p = boundCount/caseCount on the probability that any member of a lineage endorses.
// A dissent multiplies the martingale by 1/2, and an endorsement by (1+p)/2p. That factor is at most 2, so that Test finds
// a drift of more than f validators first.
func deriveEndorsementPoints(boundCount, caseCount uint64) scoreStep {
	return scoreStep{endorsementPoints: min(convertToPoints(caseCount+boundCount, 2*boundCount), pointsPerBit), dissentPoints: pointsPerBit}
}

// deriveDissentPoints is for a high p. An endorsement multiplies the martingale by the factor a of minEndorsementPoints, and a dissent
// by (1-pa)/(1-p). It limits p to 1/2, because one liar can raise it to 1 in calibration.
func deriveDissentPoints(boundCount, caseCount uint64) scoreStep {
	// This fraction is just above a.
	const numerator, denominator = 1835, 1000
	if 2*boundCount > caseCount {
		boundCount, caseCount = 1, 2
	}
	dissentPoints := 1 + convertToPoints(denominator*(caseCount-boundCount), denominator*caseCount-numerator*boundCount)
	return scoreStep{endorsementPoints: minEndorsementPoints, dissentPoints: dissentPoints}
}

// convertToPoints returns the points of a factor, rounded down, or 0 if it is below 1.
func convertToPoints(numerator, denominator uint64) int32 {
	return int32(max(new(big.Int).Quo(raiseToPointsPerBit(numerator), raiseToPointsPerBit(denominator)).BitLen()-1, 0))
}

func raiseToPointsPerBit(base uint64) *big.Int {
	return new(big.Int).Exp(new(big.Int).SetUint64(base), big.NewInt(pointsPerBit), nil)
}

// ObserveCase adds a case that is known to be harmful. dissenters have rejected it or abstained finally.
func (t *ExclusionTest) ObserveCase(endorsers, dissenters validatorset.Set) {
	t.applySteps(t.steps, endorsers, dissenters)
}

// ObserveVersion2Case is ObserveCase in a block of version 2, which has no minEndorsementPoints.
func (t *ExclusionTest) ObserveVersion2Case(endorsers, dissenters validatorset.Set) {
	t.applySteps(t.version2Steps, endorsers, dissenters)
}

func (t *ExclusionTest) applySteps(steps []scoreStep, endorsers, dissenters validatorset.Set) {
	for validator := range endorsers.All() {
		t.Scores[validator] = min(t.Scores[validator]+steps[validator].endorsementPoints, maxExclusionScore)
	}
	for validator := range dissenters.All() {
		t.Scores[validator] = max(t.Scores[validator]-steps[validator].dissentPoints, 0)
	}
}

// CloneScores returns a test with a copy of the scores.
func (t *ExclusionTest) CloneScores() *ExclusionTest {
	return &ExclusionTest{steps: t.steps, version2Steps: t.version2Steps, Scores: slices.Clone(t.Scores)}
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
