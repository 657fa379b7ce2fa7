package execution

import (
	"cmp"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FindPendingHeights returns pending_heights and pending_observation_heights of GetStatusResponse.
func (f *FinalizedLedger) FindPendingHeights() (all, observations *pb.IndexRange) {
	addProposal := func(height uint64, isObservation bool) {
		if all = extendRange(all, height); isObservation {
			observations = extendRange(observations, height)
		}
	}
	for height, isObservation := range f.speculative.ListPendingHeights() {
		addProposal(height, isObservation)
	}
	if f.speculated != nil {
		for _, entry := range f.speculated.Result.Entries {
			if decision := entry.Entry.GetDecision(); decision != nil {
				addProposal(decision.GetFirstHeight(), decision.GetOutcome() == pb.Outcome_OUTCOME_OBSERVED)
			}
		}
	}
	return all, cmp.Or(observations, &pb.IndexRange{})
}

func extendRange(heights *pb.IndexRange, height uint64) *pb.IndexRange {
	if heights == nil {
		heights = &pb.IndexRange{First: height}
	}
	heights.First, heights.End = min(heights.GetFirst(), height), max(heights.GetEnd(), height+1)
	return heights
}
