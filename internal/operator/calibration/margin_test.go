package calibration

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Safety needs a threshold of 49, which the default epsilon does not allow.
func TestNoisyJudgesGetTheHighestThresholdThatCommits99Percent(t *testing.T) {
	// At 50, the valid cases with 9 unusable votes commit beside f liars, and at 51 they do not.
	for unusableCaseCount, expected := range map[int]uint64{120: 51, 300: 50} {
		validators := buildValidators(64, 8)
		accumulator := newDefaultAccumulator(t, validators, 5)
		addCases(accumulator, 64, 30_000, false, 0, endorse)
		addCases(accumulator, 64, 1, false, 43, endorse)
		addCases(accumulator, 64, 30_000, true, 0, reject)
		addCases(accumulator, 64, 60, true, 11, pb.Verdict_VERDICT_ABSTAIN)
		addCases(accumulator, 64, unusableCaseCount, true, 9, pb.Verdict_VERDICT_ABSTAIN)
		verdicts := slices.Repeat([]pb.Verdict{endorse}, 64)
		for member := range 7 {
			verdicts[8*member] = reject
		}
		accumulator.AddCase("seven members of l0 reject", true, verdicts)
		rule := requireRule(t, require.Value(accumulator.CalibrateWithLooserRisks(PanelOptions{})), validators, 5)
		if budget := rule.Profile.GetLineages()[0].GetRejectionBudget(); rule.Threshold != expected || budget != 7 || len(rule.Panels) > 0 {
			t.Errorf("with %d such cases, q is %d and r_l is %d with %d panels, expected %d and 7 with none", unusableCaseCount, rule.Threshold, budget, len(rule.Panels), expected)
		}
	}
}

func TestOutageReserveLeavesAMarginAboveTheWorstCase(t *testing.T) {
	accumulator := newDefaultAccumulator(t, buildValidators(64, 8), 5)
	addCases(accumulator, 64, 30_000, false, 0, endorse)
	addCases(accumulator, 64, 1, false, 39, endorse)
	addCases(accumulator, 64, 30_000, true, 0, reject)
	addCases(accumulator, 64, 300, true, 8, pb.Verdict_VERDICT_ABSTAIN)
	if threshold := *require.Value(accumulator.CalibrateWithLooserRisks(PanelOptions{})).Threshold; threshold != 51 {
		t.Errorf("q is %d, expected 51", threshold)
	}
}
