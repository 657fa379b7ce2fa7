package drift

import (
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// A lineage's limit is the lowest weight whose tail has a bound of at most 1/deviationRarity.
	deviationRarity = 8
	// A score is the binary logarithm of a test martingale: 2^2 * 1/8 + 2^-1 * 7/8 is below 1.
	exceededPoints, withinPoints = 2, -1
	// deviationLimit makes 2^-30 the probability per case and lineage of a false report.
	deviationLimit    = 30
	maxDeviationScore = 2 * deviationLimit
)

// DeviationTest finds the lineages that endorse harmful cases far more often than in calibration. Unlike Test, it makes no
// allowance for liars, so they cannot hide a drift by rejecting. They can cause its result, which must therefore suspend nothing.
type DeviationTest struct {
	rule *policy.Rule
	// limits is parallel to rule.Lineages.
	limits []uint64
	// Scores is the test's mutable state.
	Scores Scores
}

// NewDeviationTest returns the test without any evidence.
func NewDeviationTest(rule *policy.Rule) *DeviationTest {
	t := &DeviationTest{rule: rule, Scores: Scores{}}
	for index, lineage := range rule.Lineages {
		histogram, limit := rule.Profile.GetLineages()[index].GetWrongEndorsements(), lineage.Weight
		caseCount, exceedingCount := countCases(histogram), uint64(0)
		for bin, weight := range slices.Backward(histogram.GetWeights()) {
			if deviationRarity*(boundFactor*exceedingCount+boundOffset) > caseCount {
				break
			}
			limit, exceedingCount = weight, exceedingCount+histogram.GetCounts()[bin]
		}
		t.limits = append(t.limits, limit)
	}
	return t
}

// ObserveCase adds a case that is harmful or was refused. It skips a lineage with too few voters to exceed its limit.
// The endorsement of a whole lineage always exceeds its limit, however few cases the calibration had.
func (t *DeviationTest) ObserveCase(endorsers, dissenters validatorset.Set) {
	t.updateScores(endorsers, dissenters, 1)
}

// ObserveVersion4Case is ObserveCase in a block of an earlier version than 5, where a limit can be the lineage's whole weight.
func (t *DeviationTest) ObserveVersion4Case(endorsers, dissenters validatorset.Set) {
	t.updateScores(endorsers, dissenters, 0)
}

// updateScores keeps each limit at least marginWeight below the weight of its lineage.
func (t *DeviationTest) updateScores(endorsers, dissenters validatorset.Set, marginWeight uint64) {
	voters := endorsers.Union(dissenters)
	for index, lineage := range t.rule.Lineages {
		switch limit := min(t.limits[index], lineage.Weight-marginWeight); {
		case t.rule.SumWeight(endorsers.Intersect(lineage.Members)) > limit:
			t.Scores.AddPoints(lineage.Name, exceededPoints, maxDeviationScore)
		case t.rule.SumWeight(voters.Intersect(lineage.Members)) > limit:
			t.Scores.AddPoints(lineage.Name, withinPoints, maxDeviationScore)
		}
	}
}

// ListDeviating returns the lineages that fail the test, in ascending order. One that recovers leaves the list.
func (t *DeviationTest) ListDeviating() []string { return t.Scores.ListAtLeast(deviationLimit) }
