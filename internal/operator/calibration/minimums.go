package calibration

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// raiseMinimums raises the minimums that the profile states to what its rejection budgets require, and to the operators' floor, rounded up.
func (a *Accumulator) raiseMinimums(profile *pb.Profile) error {
	for index, lineage := range a.weights.Lineages {
		stated, highest := profile.GetLineages()[index], a.weights.GetMaxMinimum(lineage.Members)
		required := a.weights.FindRequiredMinimum(lineage, stated.GetRejectionBudget())
		if required > highest {
			return fmt.Errorf("--max-rejection-share %s gives lineage %q of weight %d a rejection budget of %d, which is less than one member, so one stopped validator would stop all commits; raise that share",
				policy.FormatPPB(profile.GetMaxRejectionSharePpb()), lineage.Name, lineage.Weight, stated.GetRejectionBudget())
		}
		floor := lineage.Weight - policy.ScaleBudget(lineage.Weight, policy.Billion-min(profile.GetMinEndorsementSharePpb(), policy.Billion), policy.Billion)
		stated.Minimum = max(required, min(floor, highest))
	}
	return nil
}

// warnOfLateRejections names the lineages whose minimum leaves room to exceed their rejection budget, which only f = 0 allows.
func (r *Report) warnOfLateRejections() {
	var names []string
	for _, lineage := range r.Lineages {
		if lineage.Minimum+lineage.RejectionBudget < lineage.Weight {
			names = append(names, lineage.Name)
		}
	}
	if r.IsFeasible && len(names) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("one rejection exceeds the budget of the lineages %q; a commit waits for their members only while they respond, and until the judge timeout", names))
	}
}
