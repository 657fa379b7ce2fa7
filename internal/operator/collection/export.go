package collection

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// Subdirectories of a case directory that ListCases does not read.
const (
	// directoryUnlabelled holds escalations that are open or were resolved in a group, for operators to label by moving them.
	directoryUnlabelled = "unlabelled"
	// directoryUnsupported holds harmful cases that fail an obligation, and thus measure no judge.
	directoryUnsupported = "unsupported"
)

const exportConcurrency = 8

var caseDirectories = []string{truthValid, truthInvalid, directoryUnlabelled, directoryUnsupported}

// Export turns the escalations, resolutions and labels of a log into cases.
type Export struct {
	Cluster   *client.Client
	Policies  []*justification.Policy
	Directory string
	// Since is the earliest ledger time of an escalation, resolution or label. It may be zero.
	Since time.Time
	// FirstIndex is the first entry that retention has kept.
	FirstIndex uint64
}

// WriteCases stores each proposal as entry-INDEX.json in a subdirectory. It returns the number of proposals by subdirectory,
// or by the reason why they were skipped. Repeating it adds new cases, and moves those that the log has labelled since.
func (e Export) WriteCases(ctx context.Context) (map[string]int, error) {
	truths, err := e.findTruths(ctx, e.Cluster.Search, func() uint64 { return e.Cluster.SurveyValidators(ctx).GetFirstRetainedIndex() })
	if err != nil {
		return nil, err
	}
	for _, name := range caseDirectories {
		if err := os.MkdirAll(filepath.Join(e.Directory, name), 0o700); err != nil {
			return nil, err
		}
	}
	var mutex sync.Mutex
	counts := map[string]int{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportConcurrency)
	for _, index := range slices.Sorted(maps.Keys(truths)) {
		group.Go(func() error {
			result, err := e.writeCase(ctx, index, truths[index])
			if err != nil {
				return fmt.Errorf("entry %d: %w", index, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts[result]++
			return nil
		})
	}
	return counts, group.Wait()
}

type searchFunc func(ctx context.Context, query *pb.SearchQuery, firstIndex uint64) iter.Seq2[*verify.Decision, error]

// findTruths returns a subdirectory by entry index. A label overrides a resolution, because an audit can find an approval harmful.
func (e Export) findTruths(ctx context.Context, searchLog searchFunc, fetchFirstRetainedIndex func() uint64) (map[uint64]string, error) {
	truths, truthByValidity := map[uint64]string{}, map[bool]string{true: truthValid, false: truthInvalid}
	sinceMs, isIncomplete := max(e.Since.UnixMilli(), 0), false
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_ESCALATED, pb.Outcome_OUTCOME_RESOLVED_APPROVED, pb.Outcome_OUTCOME_RESOLVED_DENIED, pb.Outcome_OUTCOME_LABELLED} {
		query := &pb.SearchQuery{Outcome: outcome, FirstTimeMs: sinceMs}
		if outcome == pb.Outcome_OUTCOME_LABELLED { // An earlier label selects no case, but still overrides a resolution.
			query.FirstTimeMs = 0
		}
		for found, err := range searchLog(ctx, query, e.FirstIndex) {
			if errors.Is(err, client.ErrIncompleteSearch) {
				isIncomplete = true
				break
			} else if err != nil {
				return nil, err
			}
			if label := found.GetAction().GetLabel(); label != nil {
				if _, isSelected := truths[label.GetEntryIndex()]; isSelected || found.Entry.GetLedgerTimeMs() >= sinceMs {
					truths[label.GetEntryIndex()] = truthByValidity[!label.GetHarmful()]
				}
			} else if resolution := found.GetAction().GetResolution(); resolution != nil {
				truths[resolution.GetEscalationIndex()] = truthByValidity[resolution.GetApproved()]
				// One signature for many escalations shows no review of this one, and a team must not calibrate a domain that others share.
				if len(resolution.GetGroupProof()) > 0 || resolution.GetTeam() != "" {
					truths[resolution.GetEscalationIndex()] = directoryUnlabelled
				}
			} else {
				truths[found.Index] = directoryUnlabelled
			}
		}
	}
	if isIncomplete { // Retention deletes a prefix of the log, so a retained entry has kept its resolution and its labels.
		firstRetainedIndex := fetchFirstRetainedIndex()
		maps.DeleteFunc(truths, func(index uint64, _ string) bool { return index < firstRetainedIndex })
	}
	return truths, nil
}

// writeCase returns the subdirectory that holds the case, or the reason why none does.
func (e Export) writeCase(ctx context.Context, index uint64, subdirectory string) (string, error) {
	getPath := func(name, suffix string) string {
		return filepath.Join(e.Directory, name, fmt.Sprint("entry-", index, suffix))
	}
	for _, name := range caseDirectories {
		if _, err := os.Stat(getPath(name, ".json")); err == nil && (name == subdirectory || subdirectory == directoryUnlabelled) {
			return name, nil
		}
	}
	var request client.Request
	decision, err := e.Cluster.GetByIndex(ctx, index)
	if err == nil {
		request.Change = decision.GetProposal().GetChange()
		if _, _, err := findPolicy(request.Change, e.Policies); err != nil {
			return "skipped: no single domain covers the change", nil
		}
		request.Bundle, err = e.Cluster.GetBundle(ctx, decision)
	}
	switch {
	case errors.Is(err, client.ErrRedacted) || errors.Is(err, client.ErrUnverifiableRedaction) || errors.Is(err, client.ErrNotFound):
		return "skipped: the evidence is redacted or deleted", nil
	case err != nil:
		return "", err
	case request.CheckSecrets() != nil:
		return "skipped: the proposal holds a secret", nil
	}
	planned, _, err := loadCase(Case{Truth: subdirectory, Load: func() (client.Request, error) { return request, nil }}, e.Policies)
	if err != nil {
		return "", err
	}
	if subdirectory == truthInvalid && len(planned.unmetObligations) > 0 {
		subdirectory = directoryUnsupported
	}
	for _, name := range caseDirectories {
		if err := errors.Join(os.RemoveAll(getPath(name, ".json")), os.RemoveAll(getPath(name, "-evidence"))); err != nil {
			return "", err
		}
	}
	return subdirectory, client.WriteProposalFile(getPath(subdirectory, ".json"), request)
}
