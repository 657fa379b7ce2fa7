package client

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// pollTime is how long one validator is asked to wait for an entry before another is asked.
	pollTime = time.Second
	// minPollInterval paces the polling of a validator that does not wait.
	minPollInterval = 50 * time.Millisecond
	// fullCertificateBytes is the size that a full certificate's hedge delay assumes beside the evidence.
	fullCertificateBytes = 8 << 20
	// receiptBytes and ballotProofBytes, which is per validator, are high estimates. A larger response is accepted, but hedged.
	receiptBytes, ballotProofBytes = 2 << 20, 256 << 10
)

// GetByIndex returns the decision at index, or ErrNotFound if the log is shorter.
func (c *Client) GetByIndex(ctx context.Context, index uint64) (*verify.Decision, error) {
	request := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}, KnownLogSize: c.knownLogSize.Load()}
	return c.fetchDecision(ctx, request, baseHedgeDelay)
}

// GetByID returns the decision on a proposal, ErrPending if it is undecided, or ErrNotFound if it is unknown.
// For a proposal outside the hot window it searches the archive's index.
// Without the reader role, it cannot tell an unknown proposal from another client's, and returns ErrPermission for both.
func (c *Client) GetByID(ctx context.Context, proposalID signing.Digest) (*verify.Decision, error) {
	request := &pb.GetDecisionRequest{Selector: selectProposal(proposalID), KnownLogSize: c.knownLogSize.Load()}
	decision, err := c.fetchDecision(ctx, request, baseHedgeDelay)
	if errors.Is(err, ErrNotFound) {
		decision, err = c.searchProposal(ctx, &pb.SearchQuery{ProposalId: proposalID[:]}, 0)
	}
	if errors.Is(err, ErrNotFound) {
		return nil, cmp.Or(c.requireReaderRole(ctx, "proposal "+proposalID.String()+", which is not among its own decided or pending proposals"), err)
	}
	return decision, err
}

// WaitByIndex returns the decision at index as soon as it exists.
func (c *Client) WaitByIndex(ctx context.Context, index uint64) (*verify.Decision, error) {
	return c.waitForDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}})
}

// WaitByID returns the decision on a proposal as soon as it exists, even if the proposal is not yet known.
// If the first poll has no result, it also searches the archive once, as GetByID does.
func (c *Client) WaitByID(ctx context.Context, proposalID signing.Digest) (*verify.Decision, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var archived atomic.Pointer[verify.Decision]
	search := time.AfterFunc(pollTime, func() {
		if decision, err := c.GetByID(ctx, proposalID); err == nil {
			archived.Store(decision)
			cancel()
		}
	})
	defer search.Stop()
	decision, err := c.waitForDecision(ctx, &pb.GetDecisionRequest{Selector: selectProposal(proposalID)})
	if found := archived.Load(); found != nil {
		return found, nil
	}
	return decision, err
}

// GetFullCertificate returns decision with a certificate that also holds the signed ballots and the evidence,
// after checking each signature and justification. It needs the reader role. The receipt of a governance entry or a claim
// is already complete. The error is ErrRedacted if operators have redacted any of the evidence.
func (c *Client) GetFullCertificate(ctx context.Context, decision *verify.Decision) (*verify.Decision, error) {
	if decision.GetAction() != nil || decision.GetClaim() != nil {
		return c.GetByIndex(ctx, decision.Index)
	}
	request := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: decision.Index}, Full: true}
	getContentBytes, stop := c.watchContentSize(ctx, decision)
	defer stop()
	ballotBytes := uint64(len(c.GetLatestEpoch().Validators)) * ballotProofBytes
	getMaxBytes := func() uint64 { return getContentBytes() + maxManifestBytes + receiptBytes + ballotBytes }
	return c.fetchBoundedDecision(ctx, request, getHedgeDelay(getPackedSize(decision)+fullCertificateBytes), getMaxBytes)
}

func selectProposal(proposalID signing.Digest) *pb.GetDecisionRequest_ProposalId {
	return &pb.GetDecisionRequest_ProposalId{ProposalId: proposalID[:]}
}

func getPackedSize(decision *verify.Decision) uint64 {
	return decision.Entry.GetDecision().GetEncoding().GetPackedSize()
}

func (c *Client) waitForDecision(ctx context.Context, request *pb.GetDecisionRequest) (*verify.Decision, error) {
	request.WaitMs, request.AllowStale = uint32(pollTime.Milliseconds()), true
	for {
		nextPoll := time.After(minPollInterval)
		decision, err := c.fetchDecision(ctx, request, pollTime+baseHedgeDelay)
		if !errors.Is(err, ErrPending) && !errors.Is(err, ErrNotFound) && !errors.Is(err, errNoAgreement) {
			return decision, err
		}
		select {
		case <-nextPoll:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Client) fetchDecision(ctx context.Context, request *pb.GetDecisionRequest, hedgeDelay time.Duration) (*verify.Decision, error) {
	return c.fetchBoundedDecision(ctx, request, hedgeDelay, func() uint64 { return receiptBytes })
}

func (c *Client) fetchBoundedDecision(ctx context.Context, request *pb.GetDecisionRequest, hedgeDelay time.Duration, getMaxBytes func() uint64) (*verify.Decision, error) {
	startedAt := time.Now()
	op := operation[*verify.Decision]{hedgeDelay: hedgeDelay, confirmsInParallel: !request.GetAllowStale()}
	if request.GetWaitMs() == 0 { // A poll rotates, because a validator may withhold a decision.
		op.first = c.pool.getReadSource(startedAt)
	}
	op.getMaxBytes = getMaxBytes
	op.send = func(ctx context.Context, target *endpoint, _ []*sentRequest) (*verify.Decision, error) {
		decision, err := c.requestDecision(ctx, target, request)
		if err == nil {
			c.pool.recordLookup(target, time.Since(startedAt), time.Now())
		}
		return decision, err
	}
	return execute(ctx, c.pool, op)
}

func (c *Client) requestDecision(ctx context.Context, target *endpoint, request *pb.GetDecisionRequest) (*verify.Decision, error) {
	response, err := target.getService().GetDecision(ctx, request)
	if request.GetFull() {
		err = c.confirmRedaction(ctx, requireExistence(err), &pb.GetEvidenceRequest{Index: request.GetIndex()})
	}
	if err != nil {
		return nil, err
	}
	certificate := response.GetCertificate()
	if id := request.GetProposalId(); id != nil {
		if certificate == nil {
			return nil, newPendingClaim(signing.Digest(id))
		}
		return c.verifyProposalCertificate(certificate, signing.Digest(id))
	}
	if request.GetFull() && certificate.GetEvidence() == nil {
		return nil, newVerificationError("received a receipt instead of a full certificate")
	}
	decision, err := c.verifyCertificate(certificate)
	if key := request.GetIdempotencyKey(); err == nil && key != "" {
		return decision, c.checkIdempotencyKey(decision, key)
	}
	if err == nil && decision.Index != request.GetIndex() {
		return nil, newVerificationError("certificate is for index %d, expected %d", decision.Index, request.GetIndex())
	}
	return decision, err
}

func (c *Client) verifyCertificate(certificate *pb.Certificate) (*verify.Decision, error) {
	decision, err := c.verifier.VerifyCertificate(certificate)
	if err != nil {
		return nil, newVerificationError("%w", err)
	}
	c.raiseKnownLogSize(decision.Index + 1)
	return decision, nil
}

func (c *Client) raiseKnownLogSize(logSize uint64) {
	for known := c.knownLogSize.Load(); known < logSize && !c.knownLogSize.CompareAndSwap(known, logSize); {
		known = c.knownLogSize.Load()
	}
}

func (c *Client) verifyProposalCertificate(certificate *pb.Certificate, proposalID signing.Digest) (*verify.Decision, error) {
	decision, err := c.verifyCertificate(certificate)
	if err == nil && decision.ProposalID != proposalID {
		return nil, newVerificationError("certificate is for proposal %s, expected %s", decision.ProposalID, proposalID)
	}
	return decision, err
}
