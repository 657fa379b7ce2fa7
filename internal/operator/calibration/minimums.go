package calibration

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// measureUnusableRemainder returns the histogram from which the lineage's minimum derives. Of members with equal weight
// it leaves out those that endorse the most valid cases, so that the minimum does not rely on the best judges being honest.
func (a *Accumulator) measureUnusableRemainder(lineage policy.Lineage) histogram {
	var missCounts [validatorset.MaxValidators]uint64
	for votes, caseCount := range a.validVotes {
		for member := range lineage.Members.Subtract(votes.endorsers).All() {
			missCounts[member] += caseCount
		}
	}
	members := slices.SortedStableFunc(lineage.Members.All(), func(x, y int) int {
		return cmp.Or(cmp.Compare(a.weights.SumWeight(validatorset.New(y)), a.weights.SumWeight(validatorset.New(x))), cmp.Compare(missCounts[x], missCounts[y]))
	})
	remainder := validatorset.New(members[min(a.weights.CountSpareMembers(), len(members)):]...)
	unusable := histogram{}
	for votes, caseCount := range a.validVotes {
		unusable[a.weights.SumWeight(remainder.Subtract(votes.endorsers))] += caseCount
	}
	return unusable
}

// raiseMinimums applies the operators' floor, rounded up, to the minimums that the profile states.
func (a *Accumulator) raiseMinimums(profile *pb.Profile) {
	for index, lineage := range a.weights.Lineages {
		floor := lineage.Weight - policy.ScaleBudget(lineage.Weight, policy.Billion-min(profile.GetMinEndorsementSharePpb(), policy.Billion), policy.Billion)
		stated := profile.GetLineages()[index]
		stated.Minimum = max(stated.GetMinimum(), min(floor, a.weights.GetMaxMinimum(lineage.Members)))
	}
}
