package calibration

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestUnanimousLineageExceedsItsBudgetWhereEpsilonAllows(t *testing.T) {
	// Lineage l0 is validators 0, 8, ..., 56. 1,000 valid cases at epsilon 0.02 allow 12 dissents, and none per lineage.
	for name, test := range map[string]struct {
		unanimousCases, byzantineCount int
		maxSharePPB, expected          uint64
	}{
		"rare":                       {12, 5, 0, 7},
		"frequent":                   {13, 5, 0, 8},
		"f validators are unanimous": {12, 8, 0, 8},
		"limited by the operators":   {13, 5, 500_000_000, 4},
	} {
		validators := buildValidators(64, 8)
		accumulator := newDefaultAccumulator(t, validators, test.byzantineCount)
		addCases(accumulator, 64, 1000, false, 0, endorse)
		addCases(accumulator, 64, 1000-test.unanimousCases, true, 0, reject)
		verdicts := make([]pb.Verdict, 64)
		for validator := range verdicts {
			verdicts[validator] = map[bool]pb.Verdict{true: reject, false: endorse}[validator%8 == 0]
		}
		for range test.unanimousCases {
			accumulator.AddCase("unanimous", true, verdicts)
		}
		report, err := accumulator.Calibrate(Options{DeltaPPB: 20_000_000, EpsilonPPB: 20_000_000, MaxRejectionSharePPB: test.maxSharePPB})
		require.NoError(t, err)
		stated := requireRule(t, report, validators, test.byzantineCount).Profile.GetLineages()[0].GetRejectionBudget()
		if stated != test.expected || report.Lineages[0].RejectionBudget != test.expected {
			t.Errorf("%s: budget is %d in the profile and %d in the report, expected %d", name, stated, report.Lineages[0].RejectionBudget, test.expected)
		}
	}
}
