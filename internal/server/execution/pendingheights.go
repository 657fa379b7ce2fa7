package execution

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FindPendingHeights returns the range of the admission heights of the proposals that are pending or await finality, or nil.
func (f *FinalizedLedger) FindPendingHeights() *pb.IndexRange {
	heights := slices.Collect(f.speculative.ListPendingHeights())
	if f.speculated != nil {
		for _, entry := range f.speculated.Result.Entries {
			if decision := entry.Entry.GetDecision(); decision != nil {
				heights = append(heights, decision.GetFirstHeight())
			}
		}
	}
	if len(heights) == 0 {
		return nil
	}
	return &pb.IndexRange{First: slices.Min(heights), End: slices.Max(heights) + 1}
}
