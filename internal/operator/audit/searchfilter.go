package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// SearchFilter holds the filters of a search as a user typed them. An empty one selects all entries.
type SearchFilter struct {
	Resource, Client, Domain, Action  string
	ProposalID, Outcome, Since, Until string
	IdempotencyKey, Principal, Caller string
	IsWaived                          bool
}

var outcomesWithoutChange = []pb.Outcome{
	pb.Outcome_OUTCOME_CLAIMED, pb.Outcome_OUTCOME_ALREADY_CLAIMED, pb.Outcome_OUTCOME_CLAIM_DENIED, pb.Outcome_OUTCOME_APPLIED, pb.Outcome_OUTCOME_FAILED,
	pb.Outcome_OUTCOME_UNCONFIRMED, pb.Outcome_OUTCOME_QUERIED,
	pb.Outcome_OUTCOME_CONFIGURED, pb.Outcome_OUTCOME_SUSPENDED, pb.Outcome_OUTCOME_LABELLED, pb.Outcome_OUTCOME_REDACTED,
	pb.Outcome_OUTCOME_OUTAGE, pb.Outcome_OUTCOME_OUTAGE_ENDED, pb.Outcome_OUTCOME_WAIVER,
	pb.Outcome_OUTCOME_RESTRICTED, pb.Outcome_OUTCOME_RESTRICTION_RELEASED, pb.Outcome_OUTCOME_WITHDRAWN,
}

// FindFirstApproval complements a search for commits, which omits the changes that operators approved. It returns nil for another query.
func FindFirstApproval(ctx context.Context, cluster *client.Client, query *pb.SearchQuery, firstIndex uint64) (index *uint64, _ error) {
	if query.GetOutcome() != pb.Outcome_OUTCOME_COMMITTED || query.GetWaived() {
		return nil, nil
	}
	query = proto.CloneOf(query) // Hedged requests may still read the original.
	query.Outcome = pb.Outcome_OUTCOME_RESOLVED_APPROVED
	for approval, err := range cluster.Search(ctx, query, firstIndex) {
		if err == nil {
			return &approval.Index, nil
		} else if !errors.Is(err, client.ErrIncompleteSearch) {
			return nil, fmt.Errorf("search for changes that operators approved: %w", err)
		}
	}
	return nil, nil
}

// BuildQuery returns the validated query. Its errors name the flags of declog search.
func (f SearchFilter) BuildQuery() (query *pb.SearchQuery, err error) {
	query = &pb.SearchQuery{Resource: f.Resource, Client: f.Client, Domain: f.Domain, IncludesUnmatched: f.Domain != "", Action: f.Action, Waived: f.IsWaived}
	query.IdempotencyKey, query.Principal, query.Caller = f.IdempotencyKey, f.Principal, f.Caller
	if f.ProposalID != "" {
		id, err := signing.ParseDigest(f.ProposalID)
		if err != nil {
			return nil, fmt.Errorf("--proposal is %q, expected 64 hexadecimal digits", f.ProposalID)
		}
		query.ProposalId = id[:]
	}
	if f.Outcome != "" {
		if query.Outcome = pb.Outcome(pb.Outcome_value["OUTCOME_"+strings.ToUpper(strings.ReplaceAll(f.Outcome, "-", "_"))]); query.Outcome == 0 {
			return nil, fmt.Errorf("--outcome is %q, expected committed, refused, escalated or the outcome of a governance entry", f.Outcome)
		}
	}
	if f.Resource+f.Action+f.Domain+f.Principal+f.Caller+f.IdempotencyKey != "" && slices.Contains(outcomesWithoutChange, query.GetOutcome()) {
		return nil, fmt.Errorf("an entry with the outcome %s has no resource, action or domain to filter by; for the claim and result of a change, find its entry and explain that", f.Outcome)
	}
	if query.FirstTimeMs, err = parseTime("since", f.Since); err != nil {
		return nil, err
	}
	if query.EndTimeMs, err = parseTime("until", f.Until); err != nil {
		return nil, err
	}
	if query.GetEndTimeMs() != 0 && query.GetEndTimeMs() <= query.GetFirstTimeMs() {
		return nil, fmt.Errorf("no entry can match: the time range is empty, because --until %s is not after --since %s, and a date stands for its midnight", f.Until, f.Since)
	}
	if err := search.ValidateQuery(query); err != nil {
		return nil, fmt.Errorf("no entry can match: %w", err)
	}
	return query, nil
}

// parseTime returns 0 for an empty value, and otherwise at least 1.
func parseTime(name, value string) (timeMs int64, err error) {
	if value == "" {
		return 0, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if parsed, err := time.Parse(layout, value); err == nil {
			return max(parsed.UnixMilli(), 1), nil
		}
	}
	return 0, fmt.Errorf("--%s is %q, expected a time such as 2027-01-31 or 2027-01-31T12:00:00Z", name, value)
}
