package calibration

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckCommittee returns an error if the validators fail genesis.CheckNewValidators, or if not even judges that never err would give the configuration's validators a threshold.
// With an observed domain, that threshold must exist under the default outage reserve and share budget.
func CheckCommittee(configuration *pb.Configuration) error {
	validators, byzantineCount := configuration.GetValidators(), int(configuration.GetByzantineCount())
	if err := cmp.Or(genesis.CheckNewValidators(validators, nil), policy.CheckCalibratable(validators, byzantineCount)); err != nil || len(configuration.GetObservedDomains()) == 0 {
		return err
	}
	accumulator, err := NewAccumulator(validators, byzantineCount, policy.GetDefaultMaxSharePPB(validators))
	if err != nil {
		return err
	}
	for range CountRequiredCases(float64(policy.MaxRiskPPB) / policy.Billion) {
		accumulator.AddCase("", true, slices.Repeat([]pb.Verdict{pb.Verdict_VERDICT_ENDORSE}, len(validators)))
		accumulator.AddCase("", false, slices.Repeat([]pb.Verdict{pb.Verdict_VERDICT_REJECT}, len(validators)))
	}
	report, err := accumulator.Calibrate(Options{DeltaPPB: policy.MaxRiskPPB, EpsilonPPB: policy.MaxRiskPPB})
	if err != nil || report.IsFeasible {
		return err
	}
	return fmt.Errorf("an observation cannot calibrate %d validators in %d lineages with f = %d under the default outage reserve, even if no judge errs: %s; add lineages or lower f",
		len(validators), len(report.Lineages), byzantineCount, report.Reason)
}
