package client

import (
	"context"
	"errors"
	"fmt"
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
	client     *Client
	proposalID signing.Digest
	halfWindow time.Duration
	// attestedAtMs is 0 or the time of the newest attestation, which validators know themselves.
	attestedAtMs int64
	// createdAtMs is 0, or a creation time that every submission of the proposal has.
	createdAtMs int64
	// searchedUntilMs is 0, or the end of the latest search that found no decision.
	searchedUntilMs atomic.Int64
	// deadline is the time until which the proposal may be sent without a further search.
	deadline time.Time
}

func (c *Client) newRetryGuard(request Request, proposalID signing.Digest) (*retryGuard, error) {
	nowMs := time.Now().UnixMilli()
	guard := &retryGuard{
		client: c, proposalID: proposalID, halfWindow: time.Duration(c.log.GetIdempotencyWindowMs()/2) * time.Millisecond,
		attestedAtMs: search.RaiseUndecidedTimeMs(c.log, 0, search.FindAttestedTimeMs(request.Bundle.Manifest), nowMs),
	}
	if createdAtMs := request.CreatedAt.UnixMilli(); request.IsUniqueToCreatedAt && createdAtMs > 0 {
		if search.IsPostdated(c.log, createdAtMs, nowMs) {
			return nil, fmt.Errorf("%w: its creation time %s is more than %v ahead, half of the idempotency window", ErrInvalid, request.CreatedAt.Format(time.RFC3339), guard.halfWindow)
		}
		guard.createdAtMs = createdAtMs
	}
	// Entries can be dated before genesis, so its time only postpones the search. Until then, validators make it.
	guard.deadline = time.UnixMilli(search.RaiseUndecidedTimeMs(c.log, guard.getSearchStartMs(), c.log.Genesis.GetCreatedAtMs(), nowMs)).Add(guard.halfWindow)
	return guard, nil
}

// getSearchStartMs ignores searchedUntilMs, because a correction of ledger time can date a later decision before it.
func (g *retryGuard) getSearchStartMs() int64 { return max(g.attestedAtMs, g.createdAtMs) }

// signUndecidedTime sets message.undecided_at_ms, unless the attestations are still recent at the message's expiry.
// It always sets a time after that expiry, for validators whose max_proposal_lifetime_ms is higher than the client knows.
func (g *retryGuard) signUndecidedTime(message *pb.SubmitRequest) {
	undecidedAtMs, expiresAtMs := g.createdAtMs, message.GetSignedProposal().GetExpiresAtMs()
	if searchedUntilMs := g.searchedUntilMs.Load(); searchedUntilMs <= expiresAtMs { // Otherwise the clock has stepped back.
		undecidedAtMs = max(undecidedAtMs, searchedUntilMs)
	}
	if undecidedAtMs != 0 && (expiresAtMs-g.attestedAtMs > g.halfWindow.Milliseconds() || undecidedAtMs > expiresAtMs) {
		message.UndecidedAtMs = undecidedAtMs
		message.UndecidedSignature = g.client.key.Sign(signing.BuildUndecidedMessage(g.client.log.ID, g.proposalID, undecidedAtMs))
	}
}

// findDecision returns a decision that validators may have forgotten. If there is none, the deadline is in the future.
func (g *retryGuard) findDecision(ctx context.Context) (*verify.Decision, error) {
	if time.Now().After(g.deadline) {
		searchedUntil := time.Now().Add(-g.halfWindow / 2)
		query := search.BuildRetryQuery(g.client.log, g.proposalID, g.getSearchStartMs())
		query.Client = g.client.name // Otherwise a gateway without the reader role would search only its own entries.
		switch decision, err := g.client.searchProposal(ctx, query, searchedUntil.UnixMilli()); {
		case errors.Is(err, ErrNotFound):
			g.searchedUntilMs.Store(searchedUntil.UnixMilli())
		case !errors.Is(err, ErrPermission): // After that error, the validators make the whole search.
			return decision, err
		}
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
