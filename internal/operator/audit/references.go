package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// No index relates a denied claim to its authorization. These bound the search, per outcome and after the execute-by time.
const (
	maxExaminedDenials = 2000
	denialSearchTime   = 24 * time.Hour
)

// maxExaminedRefusals bounds the search for a refusal of another spelling of a resource.
const maxExaminedRefusals = 2000

// References is what later entries say about a decision, apart from its execution.
type References struct {
	// Resolution is the entry in which operators approved or denied an escalation.
	Resolution *Summary `json:"resolution,omitempty"`
	Label      *Summary `json:"label,omitempty"`
	IsHarmful  bool     `json:"harmful"`
	// Withdrawal says which entry has withdrawn the commit or the approval before its final result.
	Withdrawal string    `json:"withdrawal,omitempty"`
	Denials    []Summary `json:"denials,omitempty"`
	// Unusability says that the commit or the approval fails the offline gate, for example by its expiry, or that its single-use evidence is used.
	Unusability string `json:"unusability,omitempty"`
	// Restriction is the entry of a restriction in force that covers the change of a commit, an approval or an escalation.
	Restriction *Summary `json:"restriction,omitempty"`
	// Warnings tell which parts could not be fetched.
	Warnings []string `json:"warnings,omitempty"`
}

// AddWarning does nothing if err is nil.
func (r *References) AddWarning(text string, err error) {
	if err != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s: %v", text, err))
	}
}

// FetchReferences reports each failure as a warning. It needs the reader role.
func FetchReferences(ctx context.Context, cluster *client.Client, decision *verify.Decision) (references References) {
	if decision.GetProposal() == nil {
		return references
	}
	var label *verify.Decision
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var withdrawal *pb.ClaimRecord
	var labelRequest, searches errgroup.Group
	labelRequest.Go(func() (err error) {
		label, err = fetchLabel(ctx, cluster, decision)
		return err
	})
	authorization, err := cluster.FollowEscalation(ctx, decision)
	references.AddWarning("It is unknown whether operators have resolved this", err)
	if err == nil && authorization != decision {
		references.Resolution = new(SummarizeDecision(authorization))
	}
	isAuthorized := err == nil && IsAuthorization(authorization)
	var finalResult *verify.Decision
	var unusabilityErr error
	if isAuthorized {
		searches.Go(func() error {
			execution, err := cluster.ListExecution(ctx, authorization)
			if finalResult = findFinalResult(execution); err == nil && finalResult == nil {
				references.Unusability, unusabilityErr = describeUnusability(ctx, cluster, authorization)
			}
			return err
		})
		searches.Go(func() (err error) {
			withdrawal, err = fetchFirstWithdrawal(ctx, cluster, authorization)
			return err
		})
		searches.Go(func() (err error) {
			references.Denials, err = fetchDenials(ctx, cluster, authorization)
			return err
		})
	}
	if isAuthorized || err == nil && authorization.Outcome == pb.Outcome_OUTCOME_ESCALATED {
		var restrictionErr error
		references.Restriction, restrictionErr = fetchRestriction(ctx, cluster, decision.GetProposal().GetChange())
		references.AddWarning("It is unknown whether a restriction covers this", restrictionErr)
	}
	labelErr := labelRequest.Wait()
	if err = cmp.Or(err, searches.Wait()); errors.Is(labelErr, client.ErrPermission) { // The searches then covered only the client's own entries.
		err = labelErr
	}
	references.AddWarning("It is unknown whether operators have labelled this", labelErr)
	if isAuthorized || decision.Outcome == pb.Outcome_OUTCOME_ESCALATED {
		references.AddWarning("A withdrawal or denied claims may be missing", err)
	}
	if label != nil {
		references.Label, references.IsHarmful = new(SummarizeDecision(label)), label.GetAction().GetLabel().GetHarmful()
	}
	if isAuthorized && withdrawal == nil && references.IsHarmful {
		withdrawal = &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_LABELLED, DeniedIndex: authorization.Index, WithdrawalIndex: &label.Index}
	}
	references.AddWarning("It is unknown whether its single-use evidence is used", unusabilityErr)
	if precedesResult(withdrawal, finalResult) {
		references.Withdrawal = describeWithdrawal(withdrawal)
	}
	return references
}

// describeWithdrawal returns the cause that a gate would report, as a sentence.
func describeWithdrawal(withdrawal *pb.ClaimRecord) string {
	denial := (&verify.Decision{Entry: &pb.Entry{Claim: withdrawal}}).CheckAccepted()
	cause := strings.TrimPrefix(denial.Error(), verify.ErrWithdrawn.Error()+": ")
	return strings.ToUpper(cause[:1]) + cause[1:] + "."
}

// fetchLabel returns the label of a decision, or of the escalation that it resolves, or nil.
func fetchLabel(ctx context.Context, cluster *client.Client, decision *verify.Decision) (*verify.Decision, error) {
	if resolution := decision.GetAction().GetResolution(); resolution != nil {
		decision = &verify.Decision{Index: resolution.GetEscalationIndex(), Entry: decision.Entry} // The later time only widens the search.
	}
	label, err := cluster.GetLabel(ctx, decision)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return label, err
}

// fetchFirstWithdrawal returns the denial or the error of the first kind of withdrawal that has one.
func fetchFirstWithdrawal(ctx context.Context, cluster *client.Client, authorization *verify.Decision) (*pb.ClaimRecord, error) {
	getSingle := sync.OnceValues(func() (*pb.ClaimRecord, error) { return fetchSingleWithdrawal(ctx, cluster, authorization) })
	go getSingle() //nolint:errcheck // The call below returns the result.
	withdrawal, err := fetchWithdrawal(ctx, cluster, authorization)
	if withdrawal == nil && err == nil {
		withdrawal, err = getSingle()
	}
	if withdrawal == nil && err == nil {
		return fetchUpgradeWithdrawal(ctx, cluster, authorization.Entry)
	}
	return withdrawal, err
}

// listWithdrawalSearches returns the searches for the suspensions and the changes of the configuration that can
// withdraw the authorization.
func listWithdrawalSearches(authorization *verify.Decision) []*pb.SearchRequest {
	endTimeMs := authorization.GetExecuteBy().UnixMilli() + 1
	// Ledger time can decrease, so the entries after the authorization have no lower bound of time.
	searches := []*pb.SearchRequest{
		{Query: &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_SUSPENDED, EndTimeMs: endTimeMs},
			FirstIndex: authorization.Index},
		{Query: &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_CONFIGURED, EndTimeMs: endTimeMs},
			FirstIndex: authorization.Index},
	}
	// Operators may have changed the configuration between the admission of a proposal and its commit.
	if signed := authorization.Entry.GetDecision().GetSignedProposal(); signed != nil {
		firstTimeMs := max(signed.GetExpiresAtMs()-authorization.Configuration.Parameters.GetMaxProposalLifetimeMs(), 0)
		searches = append(searches, &pb.SearchRequest{
			Query: &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_CONFIGURED, FirstTimeMs: firstTimeMs,
				EndTimeMs: endTimeMs},
			FirstIndex: authorization.Entry.GetConfiguration().GetEntryIndex(),
		})
	}
	return searches
}

// fetchWithdrawal returns the denial that a suspension or a revocation before the execute-by time causes, or nil.
func fetchWithdrawal(
	ctx context.Context, cluster *client.Client, authorization *verify.Decision,
) (*pb.ClaimRecord, error) {
	var searches []searchResults
	for _, request := range listWithdrawalSearches(authorization) {
		searches = append(searches, startSearch(ctx, cluster, request.GetQuery(), request.GetFirstIndex()))
	}
	var entries []*pb.Entry
	for _, search := range searches {
		for found, err := range search {
			if err != nil {
				return nil, err
			}
			entries = append(entries, found.Entry)
		}
	}
	return findWithdrawal(ctx, cluster, authorization, entries)
}

// findWithdrawal is fetchWithdrawal for entries, the results of listWithdrawalSearches.
func findWithdrawal(
	ctx context.Context, cluster *client.Client, authorization *verify.Decision, entries []*pb.Entry,
) (*pb.ClaimRecord, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	slices.SortFunc(entries, func(a, b *pb.Entry) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	entries = slices.CompactFunc(entries, func(a, b *pb.Entry) bool { return a.GetIndex() == b.GetIndex() })
	pinned := cluster.GetLog() // The configuration in a receipt is only an excerpt.
	if reference := authorization.Entry.GetConfiguration(); reference.GetSequence() > 0 {
		installation, err := cluster.GetByIndex(ctx, reference.GetEntryIndex())
		if err != nil {
			return nil, err
		}
		pinned = installation.Configuration
	}
	findDenial := func(isVersion3 bool) *pb.ClaimRecord {
		if reason, index := ledger.FindWithdrawal(pinned, authorization.Entry, entries, isVersion3); index != nil {
			return &pb.ClaimRecord{Denial: reason, DeniedIndex: authorization.Index, WithdrawalIndex: index}
		}
		return nil
	}
	if denial := findDenial(true); denial.GetWithdrawalIndex() == findDenial(false).GetWithdrawalIndex() {
		return denial, nil
	}
	isVersion3, err := isFromVersion(ctx, cluster, authorization.Entry, (*pb.GetStatusResponse).GetFirstVersion3Height)
	return findDenial(isVersion3), err
}

// fetchSingleWithdrawal returns the denial that an operator's withdrawal, or a refusal before the execute-by time causes, or nil.
func fetchSingleWithdrawal(ctx context.Context, cluster *client.Client, authorization *verify.Decision) (*pb.ClaimRecord, error) {
	endTimeMs := authorization.GetExecuteBy().UnixMilli() + 1
	getRefusal := sync.OnceValues(func() (*pb.ClaimRecord, error) {
		return fetchWithdrawalByRefusal(ctx, cluster, authorization, endTimeMs)
	})
	go getRefusal() //nolint:errcheck // The call below returns the result.
	for found, err := range cluster.Search(ctx, &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_WITHDRAWN, EndTimeMs: authorization.Entry.GetLedgerTimeMs() + governance.ResolutionWindowMs}, authorization.Index) {
		if err != nil {
			return nil, err
		} else if found.GetAction().GetWithdrawal().GetEntryIndex() == authorization.Index {
			return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN, DeniedIndex: authorization.Index, WithdrawalIndex: &found.Index}, nil
		}
	}
	return getRefusal()
}

// fetchWithdrawalByRefusal returns the denial that a refusal before endTimeMs causes, or nil.
func fetchWithdrawalByRefusal(ctx context.Context, cluster *client.Client, authorization *verify.Decision, endTimeMs int64) (_ *pb.ClaimRecord, err error) {
	decided, firstIndex, firstTimeMs := authorization, uint64(0), int64(0)
	if resolution := authorization.GetAction().GetResolution(); resolution == nil {
		firstTimeMs = ledger.FindFirstObjectionTimeMs(decided)
	} else if decided, err = cluster.GetByIndex(ctx, resolution.GetEscalationIndex()); err == nil {
		firstIndex = decided.Index
	} else {
		return nil, err
	}
	// No index relates the spellings of a resource, so the second search is of all refusals, and bounded.
	resources := []string{decided.GetProposal().GetChange().GetResource(), ""}
	var searches []searchResults
	for _, resource := range resources {
		query := &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_REFUSED, Resource: resource, FirstTimeMs: firstTimeMs, EndTimeMs: endTimeMs}
		searches = append(searches, startSearch(ctx, cluster, query, firstIndex))
	}
	for number, search := range searches {
		examinedCount := 0
		for refusal, err := range search {
			if err != nil {
				return nil, err
			}
			if examinedCount++; resources[number] == "" && examinedCount > maxExaminedRefusals {
				return nil, fmt.Errorf("the search for a refusal of another spelling of the resource stopped at entry %d, after %d results", refusal.Index, maxExaminedRefusals)
			}
			if isWithdrawn, err := checkWithdrawalByRefusal(ctx, cluster, decided, refusal); err != nil {
				return nil, err
			} else if isWithdrawn {
				return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_REFUSED, DeniedIndex: authorization.Index, WithdrawalIndex: &refusal.Index}, nil
			}
		}
	}
	return nil, nil
}

// checkWithdrawalByRefusal asks for the protocol version of the refused proposal only if that matters.
func checkWithdrawalByRefusal(ctx context.Context, cluster *client.Client, decided, refusal *verify.Decision) (bool, error) {
	const version4, version5 = 4, 5
	inVersion4, inVersion5 := ledger.IsWithdrawnByRefusal(decided, refusal, version4), ledger.IsWithdrawnByRefusal(decided, refusal, version5)
	if inVersion4 == inVersion5 {
		return inVersion5, nil
	}
	admission := &pb.Entry{Index: refusal.Index, Height: refusal.Entry.GetDecision().GetFirstHeight()}
	isVersion5, err := isFromVersion(ctx, cluster, admission, (*pb.GetStatusResponse).GetFirstVersion5Height)
	return isVersion5 == inVersion5, err
}

// fetchRestriction returns the entry of the oldest restriction in force that covers change, or nil.
func fetchRestriction(ctx context.Context, cluster *client.Client, change *pb.Change) (*Summary, error) {
	state, err := cluster.GetReportedGovernance(ctx)
	record := state.FindRestriction(change)
	if record == nil {
		return nil, err
	}
	placement, err := cluster.GetByIndex(ctx, record.GetEntryIndex())
	if err != nil {
		return nil, fmt.Errorf("restriction of entry %d: %w", record.GetEntryIndex(), err)
	}
	return new(SummarizeDecision(placement)), nil
}

// fetchDenials returns those that it has found even if it fails.
func fetchDenials(ctx context.Context, cluster *client.Client, authorization *verify.Decision) (denials []Summary, firstErr error) {
	var candidates []*verify.Decision
	endTimeMs := authorization.GetExecuteBy().Add(denialSearchTime).UnixMilli()
	for _, search := range startOutcomeSearches(ctx, cluster, authorization.Index, endTimeMs, pb.Outcome_OUTCOME_CLAIM_DENIED, pb.Outcome_OUTCOME_ALREADY_CLAIMED) {
		examinedCount := 0
		for found, err := range search {
			if examinedCount++; err == nil && examinedCount > maxExaminedDenials {
				err = fmt.Errorf("the search for the outcome %s stopped at entry %d, after %d results", FormatEnum(found.Outcome), found.Index, maxExaminedDenials)
			}
			if firstErr = cmp.Or(firstErr, err); err != nil {
				break
			}
			if slices.Contains(found.GetClaim().GetEntryIndexes(), authorization.Index) {
				candidates = append(candidates, found)
			}
		}
	}
	if len(candidates) == 0 {
		return nil, firstErr
	}
	execution, err := cluster.ListExecution(ctx, authorization)
	for _, candidate := range candidates {
		if !isRetryOfHolder(candidate, execution) {
			denials = append(denials, SummarizeDecision(candidate))
		}
	}
	slices.SortFunc(denials, func(a, b Summary) int { return cmp.Compare(a.Index, b.Index) })
	return denials, cmp.Or(firstErr, err)
}

// isRetryOfHolder reports whether denial repeats the granted claim before that was applied, so that its gate passed.
func isRetryOfHolder(denial *verify.Decision, execution []*verify.Decision) bool {
	isEarlierFinalResult := func(result *verify.Decision) bool {
		return genesis.IsFinalResult(result.GetClaim()) && result.Index < denial.Index
	}
	return denial.Outcome == pb.Outcome_OUTCOME_ALREADY_CLAIMED && len(execution) > 0 &&
		signing.HashAcceptedClaim(denial.GetClaim()) == execution[0].ProposalID && !slices.ContainsFunc(execution, isEarlierFinalResult)
}
