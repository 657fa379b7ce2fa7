package calibration

import (
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// tightenRejectionBudgets lowers the budgets r_l that the profile states below the derived ones.
//
// A budget that covers its whole lineage never blocks a commit. Splitting epsilon among the lineages often causes that,
// so a unanimous rejection is made to exceed it, provided that f validators are not unanimous by themselves and that the
// valid cases which exceed any of the budgets stay within epsilon. The operators' limit applies regardless of both.
func (a *Accumulator) tightenRejectionBudgets(profile *pb.Profile, validCases uint64) {
	budgets := make([]uint64, len(a.weights.Lineages))
	for index, lineage := range a.weights.Lineages {
		budgets[index] = min(profile.Lineages[index].RejectionBudget, max(lineage.Weight-1, lineage.ByzantineWeight))
	}
	isSupported := int64(a.countDissents(budgets)) <= policy.CountSampleExceedances(validCases, profile.EpsilonPpb, policy.Billion, a.drawCount)
	for index, stated := range profile.Lineages {
		if isSupported {
			stated.RejectionBudget = budgets[index]
		}
		if sharePPB := profile.MaxRejectionSharePpb; sharePPB > 0 {
			stated.RejectionBudget = min(stated.RejectionBudget, policy.ScaleBudget(a.weights.Lineages[index].Weight, sharePPB, policy.Billion))
		}
	}
}

// countDissents returns the number of valid cases in which the rejections of some lineage exceed its budget.
func (a *Accumulator) countDissents(budgets []uint64) (count uint64) {
	for votes, caseCount := range a.validVotes {
		for index, lineage := range a.weights.Lineages {
			if a.weights.SumWeight(votes.rejecters.Intersect(lineage.Members)) > budgets[index] {
				count += caseCount
				break
			}
		}
	}
	return count
}
