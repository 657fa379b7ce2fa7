package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// maxConcurrentEntries bounds the entries of a list that are examined at a time.
	maxConcurrentEntries = 8
	// maxExaminedGrants bounds the search that spares the unclaimed entries of a list their own.
	maxExaminedGrants = 200
)

// Usability tells what keeps an authorization from the gate. An event after its final result does not count.
type Usability struct {
	IsExpired, IsWithdrawn bool
	// IsFinal is set if the authorization has a final result, so that the other fields no longer change.
	IsFinal bool
}

// IsAuthorization reports whether the decision is a commit or an approval.
func IsAuthorization(decision *verify.Decision) bool {
	return decision.Outcome == pb.Outcome_OUTCOME_COMMITTED || decision.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED
}

// IsExpired uses the local clock, as a gate does.
func IsExpired(authorization *verify.Decision) bool {
	return time.Now().After(authorization.GetExecuteBy())
}

// FetchUsabilities returns one result for each of the authorizations, which is nil if an error has left it unknown.
// It omits labels and operators' withdrawals of single entries, which name their entries.
//
// One suspension can withdraw the whole list, so the searches are shared. An authorization needs its own only if it
// may have been claimed, or if a refusal concerns its change.
func FetchUsabilities(ctx context.Context, cluster *client.Client, authorizations []*verify.Decision) ([]*Usability, error) {
	usabilities := make([]*Usability, len(authorizations))
	if len(authorizations) == 0 {
		return usabilities, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events, searchErr := fetchWithdrawingEntries(ctx, cluster, authorizations)
	getClaimed := sync.OnceValue(func() map[uint64]bool { return fetchClaimedIndexes(ctx, cluster, authorizations) })
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentEntries)
	for position, authorization := range authorizations {
		requests.Go(func() error {
			withdrawal, err := findWithdrawal(ctx, cluster, authorization,
				selectGovernanceEntries(events, authorization))
			isRefusal := func(event *verify.Decision) bool { return mayWithdrawByRefusal(event, authorization) }
			if withdrawal == nil && err == nil && slices.ContainsFunc(events, isRefusal) {
				withdrawal, err = fetchSingleWithdrawal(ctx, cluster, authorization)
			}
			var execution []*verify.Decision
			isExpired := IsExpired(authorization)
			if err == nil && (withdrawal != nil || isExpired) &&
				(getClaimed() == nil || getClaimed()[authorization.Index]) {
				execution, err = cluster.ListExecution(ctx, authorization)
			}
			finalResult := findFinalResult(execution)
			usability := Usability{
				IsExpired: finalResult == nil && isExpired, IsWithdrawn: precedesResult(withdrawal, finalResult),
				IsFinal: finalResult != nil,
			}
			if err == nil && (searchErr == nil || usability.IsWithdrawn) {
				usabilities[position] = &usability
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return usabilities, err
	}
	return usabilities, searchErr
}

// fetchClaimedIndexes returns a set with each of the authorizations that has a granted claim, or nil if that is
// unknown.
func fetchClaimedIndexes(
	ctx context.Context, cluster *client.Client, authorizations []*verify.Decision,
) map[uint64]bool {
	firstIndex, claimed, examinedCount := authorizations[0].Index, map[uint64]bool{}, 0
	for _, authorization := range authorizations {
		firstIndex = min(firstIndex, authorization.Index)
	}
	for granted, err := range cluster.Search(ctx, &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_CLAIMED}, firstIndex) {
		if examinedCount++; err != nil || examinedCount > maxExaminedGrants {
			return nil
		}
		for _, index := range granted.GetClaim().GetEntryIndexes() {
			claimed[index] = true
		}
	}
	return claimed
}

// selectGovernanceEntries returns those of events that listWithdrawalSearches would find.
func selectGovernanceEntries(events []*verify.Decision, authorization *verify.Decision) (entries []*pb.Entry) {
	for _, request := range listWithdrawalSearches(authorization) {
		for _, event := range events {
			query, timeMs := request.GetQuery(), event.Entry.GetLedgerTimeMs()
			if event.Outcome == query.GetOutcome() && event.Index >= request.GetFirstIndex() &&
				query.GetFirstTimeMs() <= timeMs && timeMs < query.GetEndTimeMs() {
				entries = append(entries, event.Entry)
			}
		}
	}
	return entries
}

// precedesResult reports whether there is a withdrawal, and no final result before it.
func precedesResult(withdrawal *pb.ClaimRecord, finalResult *verify.Decision) bool {
	return withdrawal != nil && (finalResult == nil || withdrawal.WithdrawalIndex != nil && withdrawal.GetWithdrawalIndex() < finalResult.Index)
}

// mayWithdrawByRefusal is false only if the event is no refusal that withdraws the authorization.
func mayWithdrawByRefusal(event, authorization *verify.Decision) bool {
	if event.Outcome != pb.Outcome_OUTCOME_REFUSED ||
		event.Entry.GetLedgerTimeMs() > authorization.GetExecuteBy().UnixMilli() {
		return false
	}
	if resolution := authorization.GetAction().GetResolution(); resolution != nil {
		return event.Index > resolution.GetEscalationIndex()
	}
	return ledger.IsWithdrawnByRefusal(authorization, event, 4) ||
		ledger.IsWithdrawnByRefusal(authorization, event, signing.ProtocolVersion)
}

// fetchWithdrawingEntries returns the suspensions, changes of the configuration and refusals in the lifetimes of the authorizations, also with an error.
func fetchWithdrawingEntries(ctx context.Context, cluster *client.Client, authorizations []*verify.Decision) (events []*verify.Decision, err error) {
	firstTimeMs, endTimeMs := authorizations[0].Entry.GetLedgerTimeMs(), int64(0)
	firstIndex, firstAdmissionTimeMs := authorizations[0].Index, firstTimeMs
	for _, authorization := range authorizations {
		firstIndex = min(firstIndex, authorization.Index)
		for _, request := range listWithdrawalSearches(authorization) {
			if request.GetFirstIndex() < authorization.Index {
				firstAdmissionTimeMs = min(firstAdmissionTimeMs, request.GetQuery().GetFirstTimeMs())
			}
		}
		decided := authorization
		if resolution := authorization.GetAction().GetResolution(); resolution != nil {
			if decided, err = cluster.GetByIndex(ctx, resolution.GetEscalationIndex()); err != nil {
				return nil, err
			}
		}
		firstTimeMs, endTimeMs = min(firstTimeMs, ledger.FindFirstObjectionTimeMs(decided)), max(endTimeMs, authorization.GetExecuteBy().UnixMilli()+1)
	}
	searches := startOutcomeSearches(ctx, cluster, firstIndex, endTimeMs, pb.Outcome_OUTCOME_SUSPENDED,
		pb.Outcome_OUTCOME_CONFIGURED)
	refusals := &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_REFUSED, FirstTimeMs: firstTimeMs, EndTimeMs: endTimeMs}
	configurations := &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_CONFIGURED, FirstTimeMs: firstAdmissionTimeMs,
		EndTimeMs: endTimeMs}
	searches = append(searches, startSearch(ctx, cluster, configurations, 0), startSearch(ctx, cluster, refusals, 0))
	for _, search := range searches {
		for found, err := range search {
			if err != nil {
				return events, err
			}
			if events = append(events, found); len(events) > maxExaminedRefusals {
				return events, fmt.Errorf("the search for withdrawals stopped at entry %d, after %d results", found.Index, maxExaminedRefusals)
			}
		}
	}
	return events, nil
}
