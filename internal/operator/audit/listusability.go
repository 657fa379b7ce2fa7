package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxConcurrentEntries bounds the entries of a list that are examined at a time.
const maxConcurrentEntries = 8

// Usability tells what keeps an authorization from the gate. An event after its final result does not count.
type Usability struct{ IsExpired, IsWithdrawn bool }

// IsAuthorization reports whether the decision is a commit or an approval.
func IsAuthorization(decision *verify.Decision) bool {
	return decision.Outcome == pb.Outcome_OUTCOME_COMMITTED || decision.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED
}

// IsExpired uses the local clock, as a gate does.
func IsExpired(authorization *verify.Decision) bool {
	return time.Now().After(authorization.GetExecuteBy())
}

// FetchUsabilities returns one result for each of the authorizations, which is nil if an error has left it unknown. It omits labels and operators' withdrawals of single
// entries, which name their entries. Three searches for the whole list spare most authorizations those of FetchReferences.
func FetchUsabilities(ctx context.Context, cluster *client.Client, authorizations []*verify.Decision) ([]*Usability, error) {
	usabilities := make([]*Usability, len(authorizations))
	if len(authorizations) == 0 {
		return usabilities, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events, searchErr := fetchWithdrawingEntries(ctx, cluster, authorizations)
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentEntries)
	for position, authorization := range authorizations {
		requests.Go(func() (err error) {
			var withdrawal *pb.ClaimRecord
			if slices.ContainsFunc(events, func(event *verify.Decision) bool { return mayWithdraw(event, authorization) }) {
				withdrawal, err = fetchFirstWithdrawal(ctx, cluster, authorization)
			}
			var execution []*verify.Decision
			isExpired := IsExpired(authorization)
			if err == nil && (withdrawal != nil || isExpired) {
				execution, err = cluster.ListExecution(ctx, authorization)
			}
			finalResult := findFinalResult(execution)
			usability := Usability{IsExpired: finalResult == nil && isExpired, IsWithdrawn: precedesResult(withdrawal, finalResult)}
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

// precedesResult reports whether there is a withdrawal, and no final result before it.
func precedesResult(withdrawal *pb.ClaimRecord, finalResult *verify.Decision) bool {
	return withdrawal != nil && (finalResult == nil || withdrawal.WithdrawalIndex != nil && withdrawal.GetWithdrawalIndex() < finalResult.Index)
}

// mayWithdraw is false only if the event does not withdraw the authorization.
func mayWithdraw(event, authorization *verify.Decision) bool {
	if event.Entry.GetLedgerTimeMs() > authorization.GetExecuteBy().UnixMilli() {
		return false
	}
	if resolution := authorization.GetAction().GetResolution(); resolution != nil {
		return event.Index > resolution.GetEscalationIndex()
	}
	switch event.Outcome {
	case pb.Outcome_OUTCOME_REFUSED:
		return ledger.IsWithdrawnByRefusal(authorization, event, 4) || ledger.IsWithdrawnByRefusal(authorization, event, signing.ProtocolVersion)
	case pb.Outcome_OUTCOME_CONFIGURED:
		return event.Index > authorization.Entry.GetConfiguration().GetEntryIndex() || authorization.Entry.GetConfiguration().GetSequence() == 0
	default:
		return event.Index > authorization.Index && event.GetAction().GetSuspension().GetDomain() == authorization.Entry.GetDecision().GetDomain()
	}
}

// fetchWithdrawingEntries returns the suspensions, changes of the configuration and refusals in the lifetimes of the authorizations, also with an error.
func fetchWithdrawingEntries(ctx context.Context, cluster *client.Client, authorizations []*verify.Decision) (events []*verify.Decision, err error) {
	firstTimeMs, endTimeMs := authorizations[0].Entry.GetLedgerTimeMs(), int64(0)
	for _, authorization := range authorizations {
		decided := authorization
		if resolution := authorization.GetAction().GetResolution(); resolution != nil {
			if decided, err = cluster.GetByIndex(ctx, resolution.GetEscalationIndex()); err != nil {
				return nil, err
			}
		}
		firstTimeMs, endTimeMs = min(firstTimeMs, ledger.FindFirstObjectionTimeMs(decided)), max(endTimeMs, authorization.GetExecuteBy().UnixMilli()+1)
	}
	var searches []searchResults
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_SUSPENDED, pb.Outcome_OUTCOME_CONFIGURED, pb.Outcome_OUTCOME_REFUSED} {
		searches = append(searches, startSearch(ctx, cluster, &pb.SearchQuery{Outcome: outcome, FirstTimeMs: firstTimeMs, EndTimeMs: endTimeMs}, 0))
	}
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
