package health

import (
	"fmt"
	"math"
)

// IndexRange is a half-open range of entries.
type IndexRange struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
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
	return []string{fmt.Sprintf("evidence is lost among the entries %d to %d; the logs of %d validators name each entry", lost.First, lost.End-1, reportCount)}
}
