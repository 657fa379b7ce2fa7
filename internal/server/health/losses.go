package health

import (
	"fmt"
	"math"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// IndexRange is a half-open range of entries.
type IndexRange struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

func convertRanges(encoded []*pb.IndexRange) (ranges []IndexRange) {
	for _, indexes := range encoded {
		ranges = append(ranges, IndexRange{indexes.GetFirst(), indexes.GetEnd()})
	}
	return ranges
}

// listLossWarnings has a warning if more than f validators have archived evidence as lost.
func (c *Cluster) listLossWarnings() []string {
	lost, reportCount := IndexRange{First: math.MaxUint64}, 0
	for _, endpoint := range c.Endpoints {
		if reported := endpoint.Status.GetArchive().GetLostEvidence(); reported.GetFirst() < reported.GetEnd() {
			lost, reportCount = IndexRange{min(lost.First, reported.GetFirst()), max(lost.End, reported.GetEnd())}, reportCount+1
		}
	}
	if reportCount <= c.Log.ByzantineCount {
		return nil
	}
	return []string{fmt.Sprintf("evidence is lost among the entries %d to %d; archive.lost_entries of %d validators lists them", lost.First, lost.End-1, reportCount)}
}
