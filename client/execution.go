package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// These calls let several processes with one client key execute each change at most once, with the log as their only shared state.
// Only a lookup whose key is older than half of the idempotency window searches the log.

// GetRecentByKey returns the decision on the client's latest proposal with an idempotency key. The error is ErrNotFound while
// the proposal is pending, and once validators have evicted the key, which they may do after the idempotency window.
// A client from WithIdentity gets ErrInvalid, and uses GetByIdempotencyKey instead.
func (c *Client) GetRecentByKey(ctx context.Context, key string) (*verify.Decision, error) {
	return c.findByKey(ctx, key, func(ctx context.Context, request *pb.GetDecisionRequest) (*verify.Decision, error) {
		return c.fetchDecision(ctx, request, baseHedgeDelay)
	})
}

// WaitByKey returns the decision of GetRecentByKey as soon as it exists.
func (c *Client) WaitByKey(ctx context.Context, key string) (*verify.Decision, error) {
	return c.findByKey(ctx, key, c.waitForDecision)
}

// findByKey confirms an old result of fetch by a search, because one validator's receipt does not show that the key has no later use.
func (c *Client) findByKey(ctx context.Context, key string, fetch func(context.Context, *pb.GetDecisionRequest) (*verify.Decision, error)) (*verify.Decision, error) {
	if key == "" {
		return nil, fmt.Errorf("%w: the idempotency key is empty", ErrInvalid)
	}
	if c.name != c.connectionName {
		return nil, fmt.Errorf("%w: validators look up only the keys of client %q, whose connections client %q shares; use GetByIdempotencyKey", ErrInvalid, c.connectionName, c.name)
	}
	latest, err := fetch(ctx, c.buildKeyRequest(key))
	if err != nil || !search.MayHaveLaterUse(c.GetLatestEpoch(), latest.Entry, time.Now().UnixMilli()) {
		return latest, err
	}
	for decision, err := range c.Search(ctx, &pb.SearchQuery{Client: c.name, IdempotencyKey: key}, latest.Index) {
		if err == nil {
			latest = decision
		} else if !errors.Is(err, ErrIncompleteSearch) {
			return nil, err
		}
	}
	return latest, nil
}

func (c *Client) buildKeyRequest(key string) *pb.GetDecisionRequest {
	return &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_IdempotencyKey{IdempotencyKey: key}, KnownLogSize: c.knownLogSize.Load()}
}

func (c *Client) checkIdempotencyKey(decision *verify.Decision, key string) error {
	if proposal := decision.Entry.GetDecision().GetSignedProposal().GetProposal(); proposal.GetClient() != c.name || proposal.GetIdempotencyKey() != key {
		return newVerificationError("entry %d is not the decision of client %q with idempotency key %q", decision.Index, c.name, key)
	}
	return nil
}

// ClaimOnce claims a verified decision. Apply its change only if the error is nil. Unlike ClaimChanges, it returns verify.ErrClaimed
// for a repeated options.ClaimID too, so at most one call passes. It returns the log's answer even with an error, if there is one.
func (c *Client) ClaimOnce(ctx context.Context, options verify.GateOptions, decision *verify.Decision) (*verify.Decision, error) {
	options.ClaimID = cmp.Or(options.ClaimID, rand.Text())
	checkedEpoch := c.GetLatestEpoch().GetEpoch()
	_, answer, sentAt, err := c.requestClaim(ctx, options, nil, []*verify.Decision{decision})
	if err != nil {
		return nil, err
	}
	if err := answer.CheckAccepted(); err != nil {
		return answer, err
	}
	if err = c.checkAfterClaim(ctx, options, []*verify.Decision{decision}, answer, checkedEpoch); err == nil && isLate(sentAt) {
		_, err = c.ClaimChanges(ctx, options, decision)
	}
	return answer, err
}

// checkAfterClaim repeats the checks of the decisions, because the answer can reveal a later epoch, or a local clock that is behind.
// Within checkedEpoch it sends no request, because one for each of thousands of decisions would exceed maxClaimAge in every round.
func (c *Client) checkAfterClaim(ctx context.Context, options verify.GateOptions, decisions []*verify.Decision, answer *verify.Decision, checkedEpoch uint64) error {
	now := time.UnixMilli(max(time.Now().UnixMilli(), answer.Entry.GetLedgerTimeMs()))
	checkValidity := func(decision *verify.Decision) error { return decision.CheckValidity(options, now) }
	if c.GetLatestEpoch().GetEpoch() != checkedEpoch {
		return c.checkDecisions(ctx, decisions, checkValidity)
	}
	for _, decision := range decisions {
		if err := checkValidity(decision); err != nil {
			return err
		}
	}
	return nil
}

// CloseClaim records the final result of the client's claim on the entry at index, and returns the entry that closed the claim.
// That is an earlier result if one came first. Unlike the failure of RecordResult, this one cannot be retried, and blocks no other change.
func (c *Client) CloseClaim(ctx context.Context, claimID string, index uint64, isApplied bool, note string) (*verify.Decision, error) {
	kind := pb.ClaimKind_CLAIM_KIND_ABORTED
	if isApplied {
		kind = pb.ClaimKind_CLAIM_KIND_APPLIED
	}
	result, err := c.buildClaim(kind, claimID, note, []uint64{index})
	if err != nil {
		return nil, err
	}
	answer, err := c.submitClaim(ctx, result)
	if err != nil || answer.CheckAccepted() == nil {
		return answer, err
	}
	if earlier, err := c.findFinalResult(ctx, result); !errors.Is(err, ErrNotFound) {
		return earlier, err
	}
	return nil, answer.CheckAccepted()
}

// GetClaimState returns the entry that shows the state of the client's claim on the entry at index: the first that exists of
// its final result, a failure that RecordResult logged, and its grant. The error is ErrNotFound if the claim was not granted.
func (c *Client) GetClaimState(ctx context.Context, claimID string, index uint64) (*verify.Decision, error) {
	claim := &pb.Claim{Client: c.name, ClaimId: claimID, EntryIndexes: []uint64{index}}
	return c.findFirstAccepted(ctx, claim,
		pb.ClaimKind_CLAIM_KIND_APPLIED, pb.ClaimKind_CLAIM_KIND_ABORTED, pb.ClaimKind_CLAIM_KIND_FAILED, pb.ClaimKind_CLAIM_KIND_ACQUIRE)
}

func (c *Client) findFinalResult(ctx context.Context, claim *pb.Claim) (*verify.Decision, error) {
	return c.findFirstAccepted(ctx, claim, pb.ClaimKind_CLAIM_KIND_APPLIED, pb.ClaimKind_CLAIM_KIND_ABORTED)
}

func (c *Client) findFirstAccepted(ctx context.Context, claim *pb.Claim, kinds ...pb.ClaimKind) (*verify.Decision, error) {
	for _, kind := range kinds {
		if found, err := c.findAccepted(ctx, claim, kind); !errors.Is(err, ErrNotFound) {
			return found, err
		}
	}
	return nil, ErrNotFound
}

func describeFinalResult(result *verify.Decision) string {
	if result.Outcome == pb.Outcome_OUTCOME_APPLIED {
		return fmt.Sprintf("entry %d records the claim as applied", result.Index)
	}
	return fmt.Sprintf("entry %d records the claim as aborted", result.Index)
}
