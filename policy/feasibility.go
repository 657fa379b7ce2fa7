package policy

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckCalibratable returns an error if no threshold is feasible even for judges that never err and an outage reserve of 0,
// under the default, the tightest and the loosest share budget.
func CheckCalibratable(validators []*pb.Validator, byzantineCount int) error {
	lineageCount := uint64(max(len(groupByLineage(validators)), 1))
	var weights *Weights
	var lowest, highest uint64
	for _, maxSharePPB := range []uint64{Billion, (Billion + lineageCount - 1) / lineageCount, GetDefaultMaxSharePPB(validators)} {
		var err error
		if weights, err = NewWeights(validators, byzantineCount, maxSharePPB); err != nil {
			return err
		}
		if lowest, highest = FindThresholdRange(weights.TotalWeight, weights.ByzantineWeight, weights.FaultDomainWeight, 0); lowest <= highest {
			return nil
		}
	}
	return fmt.Errorf("no calibration can satisfy this committee: of the weight %d, f = %d validators have %d and the largest lineage or shared source has %d, "+
		"so safety needs a threshold of at least %d and liveness one of at most %d; add lineages, give the validators different sources, or lower f",
		weights.TotalWeight, byzantineCount, weights.ByzantineWeight, weights.FaultDomainWeight, lowest, highest)
}
