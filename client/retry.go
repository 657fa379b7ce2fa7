package client

import (
	"context"
	"errors"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// retryGuard prevents a second decision on a proposal whose idempotency key the validators have forgotten.
//
// A proposal may be sent while its earliest possible decision is less than half of the idempotency window old.
// The other half covers the lifetime of the signature and clock skew. After that, the log is searched first.
type retryGuard struct {
	client     *Client
	proposalID signing.Digest
	halfWindow time.Duration
	// undecidedAt is a time before which the proposal was not decided.
	undecidedAt time.Time
}

func (c *Client) newRetryGuard(request Request, proposalID signing.Digest) retryGuard {
	halfWindow := time.Duration(c.log.GetIdempotencyWindowMs()/2) * time.Millisecond
	undecidedAtMs := c.log.Genesis.GetCreatedAtMs()
	// A time far ahead cannot be the time of signing or of creation.
	limitMs := time.Now().Add(halfWindow).UnixMilli()
	addLowerBound := func(timeMs int64) {
		if timeMs <= limitMs {
			undecidedAtMs = max(undecidedAtMs, timeMs)
		}
	}
	addLowerBound(request.CreatedAt.UnixMilli())
	for _, item := range request.Bundle.Manifest.GetItems() {
		addLowerBound(item.GetAttestation().GetIssuedAtMs())
	}
	return retryGuard{client: c, proposalID: proposalID, halfWindow: halfWindow, undecidedAt: time.UnixMilli(undecidedAtMs)}
}

// getDeadline returns the time until which the proposal may be sent.
func (g *retryGuard) getDeadline() time.Time { return g.undecidedAt.Add(g.halfWindow) }

// findDecision returns a decision that validators may have forgotten. If there is none, the deadline is in the future.
func (g *retryGuard) findDecision(ctx context.Context) (*verify.Decision, error) {
	for time.Now().After(g.getDeadline()) {
		searchedUntil := time.Now().Add(-g.halfWindow / 2)
		query := &pb.SearchQuery{ProposalId: g.proposalID[:], FirstTimeMs: g.undecidedAt.Add(-g.halfWindow).UnixMilli()}
		if decision, err := g.client.searchProposal(ctx, query, searchedUntil.UnixMilli()); !errors.Is(err, ErrNotFound) {
			return decision, err
		}
		g.undecidedAt = searchedUntil
	}
	return nil, nil
}

// FindEarlierDecision makes the search with which Submit precedes a late retry; see Request.CreatedAt.
// If it returns nil without an error, the result of SignRequest cannot lead to a second decision.
func (c *Client) FindEarlierDecision(ctx context.Context, request Request) (*verify.Decision, error) {
	submission, err := c.prepareSubmission(request, false)
	if err != nil {
		return nil, err
	}
	return submission.guard.findDecision(ctx)
}
