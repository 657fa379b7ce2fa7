package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// retryGuard prevents a second decision on a proposal whose idempotency key the validators have forgotten.
//
// A proposal may be sent while its earliest possible decision is less than half of the idempotency window old.
// The other half covers the lifetime of the signature and clock skew. After that, the log is searched first.
// An honest ingress would search it too, but a lying one would not.
type retryGuard struct {
	client     *Client
	proposalID signing.Digest
	halfWindow time.Duration
	// undecidedAtMs is a time before which the proposal was not decided.
	undecidedAtMs atomic.Int64
}

func (c *Client) newRetryGuard(request Request, proposalID signing.Digest) *retryGuard {
	halfWindow := time.Duration(c.log.GetIdempotencyWindowMs()/2) * time.Millisecond
	undecidedAtMs := search.FindUndecidedTimeMs(c.log, request.Bundle.Manifest, request.CreatedAt.UnixMilli(), time.Now().UnixMilli())
	guard := &retryGuard{client: c, proposalID: proposalID, halfWindow: halfWindow}
	guard.undecidedAtMs.Store(undecidedAtMs)
	return guard
}

// getDeadline returns the time until which the proposal may be sent.
func (g *retryGuard) getDeadline() time.Time {
	return time.UnixMilli(g.undecidedAtMs.Load()).Add(g.halfWindow)
}

// findDecision returns a decision that validators may have forgotten. If there is none, the deadline is in the future.
func (g *retryGuard) findDecision(ctx context.Context) (*verify.Decision, error) {
	for time.Now().After(g.getDeadline()) {
		searchedUntil := time.Now().Add(-g.halfWindow / 2)
		query := search.BuildRetryQuery(g.client.log, g.proposalID, g.undecidedAtMs.Load())
		if decision, err := g.client.searchProposal(ctx, query, searchedUntil.UnixMilli()); !errors.Is(err, ErrNotFound) {
			return decision, err
		}
		g.undecidedAtMs.Store(searchedUntil.UnixMilli())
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
