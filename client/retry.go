package client

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// retryGuard prevents a second commit of a proposal whose idempotency key the validators have forgotten.
//
// A proposal may be sent while its earliest possible decision is less than half of the idempotency window old.
// The other half covers the lifetime of the signature and clock skew. After that, the log is searched first.
type retryGuard struct {
	client     *Client
	proposalID signing.Digest
	change     *pb.Change
	halfWindow time.Duration
	// attestedAt is the time of the newest attestation, or the Unix epoch if there is none.
	attestedAt time.Time
	// undecidedAt is a time before which the proposal was not decided.
	undecidedAt time.Time
}

func (c *Client) newRetryGuard(request Request, proposalID signing.Digest) retryGuard {
	guard := retryGuard{
		client: c, proposalID: proposalID, change: request.Change, undecidedAt: request.CreatedAt,
		halfWindow: time.Duration(c.log.GetIdempotencyWindowMs()/2) * time.Millisecond,
	}
	guard.attestedAt = findNewestAttestation(request.Bundle, time.Now().Add(guard.halfWindow))
	if guard.undecidedAt.IsZero() {
		guard.undecidedAt = time.UnixMilli(max(guard.attestedAt.UnixMilli(), c.log.Genesis.GetCreatedAtMs()))
	}
	return guard
}

// findNewestAttestation ignores times after limit, which cannot be the times of signing.
func findNewestAttestation(evidence *bundle.Bundle, limit time.Time) time.Time {
	var newestMs int64
	for _, item := range evidence.Manifest.GetItems() {
		if issuedAtMs := item.GetAttestation().GetIssuedAtMs(); issuedAtMs <= limit.UnixMilli() {
			newestMs = max(newestMs, issuedAtMs)
		}
	}
	return time.UnixMilli(newestMs)
}

// getDeadline returns the time until which the proposal may be sent.
func (g *retryGuard) getDeadline() time.Time { return g.undecidedAt.Add(g.halfWindow) }

// findDecision returns a decision that validators may have forgotten. If there is none, the deadline is in the future.
func (g *retryGuard) findDecision(ctx context.Context) (*verify.Decision, error) {
	for time.Now().After(g.getDeadline()) {
		searchedUntil := time.Now().Add(-g.halfWindow / 2)
		query, err := g.buildQuery(ctx)
		if err != nil {
			return nil, err
		}
		if query != nil {
			if decision, err := g.client.searchProposal(ctx, query, searchedUntil.UnixMilli()); !errors.Is(err, ErrNotFound) {
				return decision, err
			}
		}
		g.undecidedAt = searchedUntil
	}
	return nil, nil
}

// buildQuery returns the range of ledger time in which the proposal can have committed, or nil if it is empty.
// The policy's limit on the age of attestations bounds the range, so the search does not grow with history.
func (g *retryGuard) buildQuery(ctx context.Context) (*pb.SearchQuery, error) {
	change, err := justification.ParseChange(g.change)
	if err != nil {
		return nil, err
	}
	state, err := g.client.GetGovernance(ctx)
	if err != nil {
		return nil, err
	}
	domain := state.Log.MatchDomain(change)
	if domain == nil {
		return nil, nil
	}
	query := &pb.SearchQuery{ProposalId: g.proposalID[:], FirstTimeMs: g.undecidedAt.Add(-g.halfWindow).UnixMilli(), EndTimeMs: math.MaxInt64}
	staleFromMs := g.attestedAt.Add(2 * g.halfWindow).UnixMilli()
	for _, obligation := range domain.Policy.Source.GetObligations() {
		if maxAgeMs := obligation.GetMaxAgeMs(); maxAgeMs > 0 && maxAgeMs < query.EndTimeMs-staleFromMs {
			query.EndTimeMs = staleFromMs + maxAgeMs
		}
	}
	if query.EndTimeMs <= query.FirstTimeMs {
		return nil, nil
	}
	return query, nil
}

// FindEarlierDecision makes the search with which Submit precedes a late retry; see Request.CreatedAt.
// If it returns nil without an error, the result of SignRequest cannot commit the proposal a second time.
func (c *Client) FindEarlierDecision(ctx context.Context, request Request) (*verify.Decision, error) {
	submission, err := c.prepareSubmission(request, false)
	if err != nil {
		return nil, err
	}
	return submission.guard.findDecision(ctx)
}
