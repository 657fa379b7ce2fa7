package ui

import (
	"context"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const maxCachedLabelSearches = 64

// newLabelledPage is newPage for entries whose labels may follow the page.
func (s *Server) newLabelledPage(ctx context.Context, firstIndex, endIndex uint64, decisions []*verify.Decision) page {
	created := newPage(firstIndex, endIndex, decisions)
	if len(decisions) == 0 {
		return created
	}
	labelledIndexes := make([]uint64, len(decisions))
	for position, decision := range decisions {
		// A label on an escalation withdraws its approval.
		if labelledIndexes[position] = decision.Index; decision.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED {
			labelledIndexes[position] = decision.GetAction().GetResolution().GetEscalationIndex()
		}
	}
	harmfulIndexes, err := s.searchHarmfulIndexes(ctx, slices.Min(labelledIndexes), decisions[len(decisions)-1])
	if err != nil {
		created.Gap = fmt.Sprintf("Labels of these entries may be missing: %v", err)
	}
	for position, decision := range decisions {
		index := labelledIndexes[position]
		if !slices.Contains(created.HarmfulIndexes, decision.Index) && (slices.Contains(harmfulIndexes, index) || s.follower.isHarmful(index)) {
			created.HarmfulIndexes = append(created.HarmfulIndexes, decision.Index)
		}
	}
	return created
}

// searchHarmfulIndexes searches once for a page that is polled. The follower reads the labels that are added later.
func (s *Server) searchHarmfulIndexes(ctx context.Context, firstIndex uint64, last *verify.Decision) ([]uint64, error) {
	indexRange := [2]uint64{firstIndex, last.Index}
	indexes, isCached := s.harmfulIndexesByRange.Get(indexRange)
	if isCached {
		return indexes, nil
	}
	if err := s.checkSearchAvailability(ctx); err != nil {
		return nil, err
	}
	query := &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_LABELLED, EndTimeMs: last.Entry.GetLedgerTimeMs() + governance.ResolutionWindowMs}
	ctx, cancel := context.WithTimeout(ctx, searchPageTimeout)
	defer cancel()
	for found, err := range s.cluster.Search(ctx, query, firstIndex) {
		if err != nil {
			return indexes, err
		}
		if label := found.GetAction().GetLabel(); label.GetHarmful() && label.GetEntryIndex() <= last.Index {
			indexes = append(indexes, label.GetEntryIndex())
		}
	}
	s.harmfulIndexesByRange.Add(indexRange, indexes)
	return indexes, nil
}
