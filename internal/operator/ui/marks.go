package ui

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const maxCachedMarkSearches = 64

// mark is what a later entry has done to the entry at index. Its name is that of a badge.
type mark struct {
	index uint64
	name  string
}

const (
	markHarmful    = "labelled_harmful"
	markWithdrawn  = "withdrawn"
	markRedacted   = "redacted"
	markReleased   = "released"
	markRestricted = "restricted"
	markExpired    = "expired"
	// markUnknown is for an authorization that can have a mark which could not be fetched.
	markUnknown = "validity_unknown"
)

// markingOutcomes are those of the entries for which listMarks can return a mark.
var markingOutcomes = []pb.Outcome{pb.Outcome_OUTCOME_LABELLED, pb.Outcome_OUTCOME_WITHDRAWN, pb.Outcome_OUTCOME_REDACTED, pb.Outcome_OUTCOME_RESTRICTION_RELEASED}

func listMarks(entry *verify.Decision) (marks []mark) {
	action := entry.GetAction()
	if action.GetLabel().GetHarmful() {
		marks = append(marks, mark{action.GetLabel().GetEntryIndex(), markHarmful})
	}
	if withdrawal := action.GetWithdrawal(); withdrawal != nil {
		marks = append(marks, mark{withdrawal.GetEntryIndex(), markWithdrawn})
	}
	for _, redacted := range action.GetRedaction().GetBundles() {
		marks = append(marks, mark{redacted.GetEntryIndex(), markRedacted})
	}
	for _, released := range action.GetRestrictionRelease().GetRestrictions() {
		marks = append(marks, mark{released.GetEntryIndex(), markReleased})
	}
	return marks
}

// getLabelledIndex follows an approval to its escalation, because a label on that withdraws it.
func getLabelledIndex(decision *verify.Decision) uint64 {
	if decision.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED {
		return decision.GetAction().GetResolution().GetEscalationIndex()
	}
	return decision.Index
}

// newMarkedPage is newPage with the given marks, those that the follower has read, and the restrictions in force.
func (s *Server) newMarkedPage(firstIndex, endIndex uint64, decisions []*verify.Decision, marks []mark) page {
	created, state := newPage(firstIndex, endIndex, decisions), s.health.Load().Governance
	hasMark := func(m mark) bool { return slices.Contains(marks, m) || s.follower.hasMark(m) }
	for _, decision := range decisions {
		if hasMark(mark{getLabelledIndex(decision), markHarmful}) {
			created.HarmfulIndexes = append(created.HarmfulIndexes, decision.Index)
		}
		for _, name := range []string{markWithdrawn, markExpired, markRedacted, markReleased} {
			if hasMark(mark{decision.Index, name}) {
				created.Marks[decision.Index] = append(created.Marks[decision.Index], name)
			}
		}
		if hasMark(mark{decision.Index, markUnknown}) && !hasMark(mark{decision.Index, markWithdrawn}) {
			created.Marks[decision.Index] = append(created.Marks[decision.Index], markUnknown)
		}
		canPass := slices.Contains([]pb.Outcome{pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_RESOLVED_APPROVED, pb.Outcome_OUTCOME_ESCALATED}, decision.Outcome)
		if canPass && state.FindRestriction(decision.GetProposal().GetChange()) != nil {
			created.Marks[decision.Index] = append(created.Marks[decision.Index], markRestricted)
		}
	}
	return created
}

// fetchMarkedPage is newMarkedPage for entries whose marks can precede the follower's first entry.
func (s *Server) fetchMarkedPage(ctx context.Context, firstIndex, endIndex uint64, decisions []*verify.Decision) page {
	if len(decisions) == 0 {
		return newPage(firstIndex, endIndex, nil)
	}
	firstMarkedIndex := decisions[0].Index
	for _, decision := range decisions {
		firstMarkedIndex = min(firstMarkedIndex, getLabelledIndex(decision))
	}
	marks, err := s.searchMarks(ctx, firstMarkedIndex, decisions[len(decisions)-1])
	usabilityMarks, usabilityErr := s.fetchUsabilityMarks(ctx, decisions)
	for _, decision := range decisions {
		if err != nil && audit.IsAuthorization(decision) {
			usabilityMarks = append(usabilityMarks, mark{decision.Index, markUnknown})
		}
	}
	created := s.newMarkedPage(firstIndex, endIndex, decisions, slices.Concat(marks, usabilityMarks))
	if err = cmp.Or(err, usabilityErr); err != nil {
		created.Gap = fmt.Sprintf("Labels, withdrawals, expiries, redactions and releases of these entries may be missing: %v", err)
	}
	return created
}

// searchMarks searches once for a page that is polled. The follower reads the marks that are added later.
func (s *Server) searchMarks(ctx context.Context, firstIndex uint64, last *verify.Decision) ([]mark, error) {
	indexRange := [2]uint64{firstIndex, last.Index}
	if marks, isCached := s.marksByRange.Get(indexRange); isCached {
		return marks, nil
	}
	if err := s.checkSearchAvailability(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchPageTimeout)
	defer cancel()
	marks := make([][]mark, len(markingOutcomes))
	var searches errgroup.Group
	for position, outcome := range markingOutcomes {
		query := &pb.SearchQuery{Outcome: outcome}
		if outcome == pb.Outcome_OUTCOME_LABELLED || outcome == pb.Outcome_OUTCOME_WITHDRAWN {
			query.EndTimeMs = last.Entry.GetLedgerTimeMs() + governance.ResolutionWindowMs
		}
		searches.Go(func() error {
			for found, err := range s.cluster.Search(ctx, query, firstIndex) {
				if err != nil {
					return err
				}
				marks[position] = append(marks[position], slices.DeleteFunc(listMarks(found), func(m mark) bool { return m.index < firstIndex || m.index > last.Index })...)
			}
			return nil
		})
	}
	err := searches.Wait()
	if err == nil {
		s.marksByRange.Add(indexRange, slices.Concat(marks...))
	}
	return slices.Concat(marks...), err
}
