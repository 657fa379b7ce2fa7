package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// retryGuard searches the log for a decision whose idempotency key the validators may have forgotten, once the proposal
// may be older than half of the idempotency window. Validators search only what remains, within the evidence timeout.
type retryGuard struct {
	client       *Client
	proposalID   signing.Digest
	halfWindow   time.Duration
	attestedAtMs int64
	// undecidedAtMs is a time before which the proposal was not decided.
	undecidedAtMs atomic.Int64
	// deadline is the time until which the proposal may be sent without a further search.
	deadline time.Time
}

func (c *Client) newRetryGuard(request Request, proposalID signing.Digest) *retryGuard {
	halfWindow := time.Duration(c.log.GetIdempotencyWindowMs()/2) * time.Millisecond
	nowMs := time.Now().UnixMilli()
	guard := &retryGuard{client: c, proposalID: proposalID, halfWindow: halfWindow, attestedAtMs: search.FindAttestedTimeMs(c.log, request.Bundle.Manifest, nowMs)}
	guard.undecidedAtMs.Store(search.RaiseUndecidedTimeMs(c.log, guard.attestedAtMs, request.CreatedAt.UnixMilli(), nowMs))
	guard.deadline = time.UnixMilli(guard.undecidedAtMs.Load()).Add(halfWindow)
	return guard
}

// signUndecidedTime sets message.undecided_at_ms, unless the attestations are still recent at the message's expiry.
func (g *retryGuard) signUndecidedTime(message *pb.SubmitRequest) {
	if message.GetSignedProposal().GetExpiresAtMs()-g.attestedAtMs > g.halfWindow.Milliseconds() {
		message.UndecidedAtMs = g.undecidedAtMs.Load()
		message.UndecidedSignature = g.client.key.Sign(signing.BuildUndecidedMessage(g.client.log.ID, g.proposalID, message.GetUndecidedAtMs()))
	}
}

// findDecision returns a decision that validators may have forgotten. If there is none, the deadline is in the future.
func (g *retryGuard) findDecision(ctx context.Context) (*verify.Decision, error) {
	if time.Now().After(g.deadline) {
		searchedUntil := time.Now().Add(-g.halfWindow / 2)
		query := search.BuildRetryQuery(g.client.log, g.proposalID, g.undecidedAtMs.Load())
		if decision, err := g.client.searchProposal(ctx, query, searchedUntil.UnixMilli()); !errors.Is(err, ErrNotFound) {
			return decision, err
		}
		g.undecidedAtMs.Store(searchedUntil.UnixMilli())
		g.deadline = time.Now().Add(g.halfWindow / 2)
	}
	return nil, nil
}

// FindEarlierDecision makes the search with which Submit precedes a late retry; see Request.CreatedAt.
// It returns nil without an error if there is no decision that validators may have forgotten.
func (c *Client) FindEarlierDecision(ctx context.Context, request Request) (*verify.Decision, error) {
	submission, err := c.prepareSubmission(request, false)
	if err != nil {
		return nil, err
	}
	return submission.guard.findDecision(ctx)
}
