package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

var errOverloaded = errors.New("validator is overloaded")

// Request is a change with its evidence.
type Request struct {
	// IdempotencyKey defaults to a digest of the change and the manifest, so that repeating a request returns the
	// first decision. Use BuildTimedKey if Bundle has no recent attestation: validators then need not search the archive.
	IdempotencyKey string
	Change         *pb.Change
	Bundle         *bundle.Bundle
	// Deprecated: CreatedAt has no effect. Pass the time to BuildTimedKey.
	CreatedAt time.Time
	// Deprecated: IsUniqueToCreatedAt has no effect. Use BuildTimedKey.
	IsUniqueToCreatedAt bool
}

// BuildProposal returns the validated proposal that the named client makes with r. Its digest is the proposal ID.
func (r Request) BuildProposal(clientName string) (*pb.Proposal, error) {
	if r.Change == nil || r.Bundle == nil {
		return nil, fmt.Errorf("%w: Change and Bundle must not be nil", ErrInvalid)
	}
	manifestDigest := r.Bundle.GetDigest()
	proposal := &pb.Proposal{
		Version:        signing.FormatVersion,
		Client:         clientName,
		IdempotencyKey: r.IdempotencyKey,
		Change:         r.Change,
		ManifestDigest: manifestDigest[:],
	}
	if proposal.IdempotencyKey == "" {
		key := signing.Hash("default-idempotency-key",
			[]byte(r.Change.GetAction()), []byte(r.Change.GetResource()), []byte(r.Change.GetContent()), manifestDigest[:])
		proposal.IdempotencyKey = key.String()[:32]
	}
	if _, err := genesis.ValidateProposal(proposal); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return proposal, nil
}

// Submit returns the verified decision on request. A refusal or an escalation is a decision, not an error.
// If ctx ends first, the proposal may still be decided: submit the same request again, or call WaitByID.
// A request that CheckSecrets refuses is not sent.
func (c *Client) Submit(ctx context.Context, request Request) (*verify.Decision, error) {
	if decision, err := c.findDecisionIfSecret(ctx, request); decision != nil || err != nil {
		return decision, err
	}
	submission, err := retryWithCurrentLimit(ctx, c, func() (*submission, error) { return c.prepareSubmission(request, false) })
	if err != nil {
		return nil, err
	}
	return submission.run(ctx)
}

// SubmitDetached returns the proposal ID once the proposal is decided, or more validators than may lie report
// that a quorum has stored its evidence.
func (c *Client) SubmitDetached(ctx context.Context, request Request) (signing.Digest, error) {
	if decision, err := c.findDecisionIfSecret(ctx, request); err != nil {
		return signing.Digest{}, err
	} else if decision != nil {
		return decision.ProposalID, nil
	}
	submission, err := retryWithCurrentLimit(ctx, c, func() (*submission, error) { return c.prepareSubmission(request, true) })
	if err != nil {
		return signing.Digest{}, err
	}
	if _, err := submission.run(ctx); err != nil && !errors.Is(err, ErrPending) {
		return signing.Digest{}, err
	}
	return submission.proposalID, nil
}

// SignRequest returns the message that Submit would send now, for use with another HTTP or gRPC client.
func (c *Client) SignRequest(request Request, detach bool) (*pb.SubmitRequest, error) {
	submission, err := c.prepareSubmission(request, detach)
	if err != nil {
		return nil, err
	}
	return submission.buildMessage(), nil
}

// checkAttestations verifies the attestors' signatures in a bundle, as a validator does before it admits a proposal.
// A bad attestation gives ErrInvalid. One that genesis does not support is checked against the attestors in force.
func (c *Client) checkAttestations(ctx context.Context, evidence *bundle.Bundle) error {
	if evidence.VerifyAttestations(c.log.ID, c.log.Committee.Verifier, c.log.FindAttestorKey) == nil {
		return nil
	}
	state, err := c.GetGovernance(ctx)
	if err != nil {
		return err
	}
	if err := evidence.VerifyAttestations(c.log.ID, c.log.Committee.Verifier, state.Log.FindAttestorKey); err != nil {
		return fmt.Errorf("%w: %w; an attestation is valid only in the log for which it was made", ErrInvalid, err)
	}
	return nil
}

// submission is the state that the requests of one Submit call share.
type submission struct {
	client     *Client
	proposal   *pb.Proposal
	proposalID signing.Digest
	bundle     *bundle.Bundle
	detach     bool
	// sentAt is the start of the last upload, or of the submission.
	sentAt atomic.Pointer[time.Time]
	// isUnacknowledged is set from the start of an upload until a validator acknowledges one.
	isUnacknowledged atomic.Bool
	// upload is the latest of a large bundle.
	upload atomic.Pointer[upload]
	// earlyHedges receives the acknowledgement timeouts of its requests.
	earlyHedges chan time.Time
	// ingress is set while the submission counts against the window and against the endpoint at which it began.
	ingress atomic.Pointer[endpoint]
	// isRetry is set once the proposal may have been sent. A lookup then precedes each upload.
	isRetry atomic.Bool
	// deferred is set to proposal once a validator has said that its domain waits.
	deferred atomic.Pointer[pb.Proposal]

	mutex  sync.Mutex
	signed *pb.SignedProposal
}

// prepareSubmission makes the checks that do not depend on the configuration in force.
func (c *Client) prepareSubmission(request Request, detach bool) (*submission, error) {
	proposal, err := request.BuildProposal(c.name)
	if err != nil {
		return nil, err
	}
	if err := bundle.ValidateManifest(request.Bundle.Manifest, c.GetLatestEpoch().Parameters.GetMaxBundleBytes()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return &submission{
		client: c, proposal: proposal, proposalID: signing.HashProposal(proposal), earlyHedges: make(chan time.Time, 1),
		bundle: request.Bundle, detach: detach,
	}, nil
}

func (s *submission) run(ctx context.Context) (*verify.Decision, error) {
	if err := s.client.checkKeyTime(s.proposal.GetIdempotencyKey()); err != nil {
		return nil, err
	}
	if s.client.exemptsSubmissions {
		ctx = addPinExemption(ctx)
	}
	if s.detach { // It must not wait for the decision that a concurrent call awaits.
		return s.deliverProposal(ctx, false)
	}
	return s.client.pool.calls.runExclusively(ctx, s.proposalID, func(isRepeated bool) (*verify.Decision, error) { return s.deliverProposal(ctx, isRepeated) })
}

func (s *submission) deliverProposal(ctx context.Context, isRepeated bool) (*verify.Decision, error) {
	pool := s.client.pool
	s.isRetry.Store(pool.refreshReference(ctx, s.proposalID) || isRepeated)
	pool.earnHedgeCredit()
	failures := &failureRecord{}
	for cause := errYield; ; {
		if err := pool.window.acquire(ctx); err != nil {
			return nil, fmt.Errorf("%w; %s", err, cause.Error())
		}
		op := operation[*verify.Decision]{
			send: s.send, window: pool.window, failures: failures,
			rankEndpoint: pool.rankIngress, progressDelay: pool.getMeanLatency(), earlyHedges: s.earlyHedges,
		}
		op.first, op.hedgeDelay = pool.acquireIngress(s.bundle.GetSize())
		s.ingress.Store(op.first)
		s.sentAt.Store(new(time.Now()))
		decision, err := execute(ctx, pool, op)
		s.releaseSlot(err == nil || errors.Is(err, ErrPending))
		if cause = err; !errors.Is(err, errYield) {
			return decision, err
		}
	}
}

func (s *submission) releaseSlot(isAccepted bool) {
	if ingress := s.ingress.Swap(nil); ingress != nil {
		s.client.pool.releaseIngress(ingress)
		s.client.pool.window.release(isAccepted)
	}
}

// buildMessage signs for half of the allowed lifetime, which tolerates as much clock skew in one direction as in
// the other. It reuses the signature while at least half of that remains, so that a hedge is the same attempt.
func (s *submission) buildMessage() *pb.SubmitRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nowMs, lifetimeMs := time.Now().UnixMilli(), s.client.GetLatestEpoch().Parameters.GetMaxProposalLifetimeMs()
	if s.signed.GetExpiresAtMs() < nowMs+lifetimeMs/4 {
		expiresAtMs := nowMs + lifetimeMs/2
		message := signing.BuildProposalMessage(s.client.log.ID, s.proposalID, expiresAtMs)
		s.signed = &pb.SignedProposal{Proposal: s.proposal, ExpiresAtMs: expiresAtMs, Signature: s.client.key.Sign(message)}
	}
	return &pb.SubmitRequest{SignedProposal: s.signed, Evidence: s.bundle.GetEvidence(), Detach: s.detach}
}

func (s *submission) discardSignature() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.signed = nil
}

func (s *submission) send(ctx context.Context, target *endpoint, silent []*endpoint) (*verify.Decision, error) {
	decision, err := s.sendIfNeeded(ctx, target, silent)
	if isDomainWaiting(err) {
		s.deferred.Store(s.proposal)
		s.releaseSlot(false) // The proposals of other domains must not wait for it.
	}
	return decision, err
}

// sendIfNeeded sends the bundle to target, unless a lookup there shows that it is not needed or would be refused.
func (s *submission) sendIfNeeded(ctx context.Context, target *endpoint, silent []*endpoint) (*verify.Decision, error) {
	if !s.isRetry.Swap(true) {
		return s.sendBundle(ctx, target, nil)
	}
	pool, startedAt, waitingTime := s.client.pool, time.Now(), time.Since(*s.sentAt.Load())
	stopWatching := pool.watchEndpoint(target, 0, s.earlyHedges)
	response, err := lookUpProposal(ctx, target, s.proposalID, s.deferred.Load())
	stopWatching()
	waitingTime = min(waitingTime, time.Since(*s.sentAt.Load())) // A concurrent request may have uploaded meanwhile.
	// Whatever has delayed the lookup, such as the client's own backlog, has probably delayed the upload too.
	waitingTime -= 2 * max(time.Since(startedAt)-max(getStorageDelay(response.GetIngressHint())/4, minHedgeDelay), 0)
	pool.recordHint(response.GetIngressHint(), false)
	switch {
	case err != nil && findClaim(err) == nil:
		return nil, err
	case response.GetCertificate() != nil:
		return s.client.verifyProposalCertificate(response.GetCertificate(), s.proposalID)
	case response.GetState() == pb.ProposalState_PROPOSAL_STATE_STORED && s.detach && !response.GetMayBeDropped():
		return nil, newPendingClaim(s.proposalID)
	case response.GetState() == pb.ProposalState_PROPOSAL_STATE_STORED:
		pool.endRefusalStreaks(silent...)
		s.releaseSlot(true) // The validators account for the proposals that wait for judges.
		if len(silent) > 0 {
			return nil, errKeepWaiting
		}
		return s.pollDecision(ctx, target)
	case len(silent) > 0:
		current := s.findProgressingUpload()
		if !s.approveHedge(response, waitingTime, silent, current) {
			return nil, errKeepWaiting
		}
		pool.recordHedge()
		return s.sendBundle(ctx, target, current)
	case response.GetRetryAfterMs() > 0:
		return nil, rpc.NewRetryableError(connect.CodeResourceExhausted, errOverloaded, time.Duration(response.GetRetryAfterMs())*time.Millisecond)
	}
	return s.sendBundle(ctx, target, nil)
}

// pollDecision waits at target for the decision on a stored proposal.
func (s *submission) pollDecision(ctx context.Context, target *endpoint) (*verify.Decision, error) {
	decision, err := s.client.requestDecision(ctx, target, &pb.GetDecisionRequest{
		Selector: selectProposal(s.proposalID), WaitMs: uint32(pollTime.Milliseconds()), AllowStale: true,
	})
	if findClaim(err) != nil {
		return nil, errKeepWaiting
	}
	return decision, err
}

// approveHedge reports whether to upload again. It does not if the validator that gave lookup is about as slow as
// the silent ones, so a slow cluster gets no additional load.
func (s *submission) approveHedge(lookup *pb.GetDecisionResponse, waitingTime time.Duration, silent []*endpoint, current *upload) bool {
	pool, minWaitingTime := s.client.pool, getStorageDelay(lookup.GetIngressHint())*5/4
	if lookup.GetState() == pb.ProposalState_PROPOSAL_STATE_ORDERED {
		minWaitingTime *= 3
	} else if s.isUnacknowledged.Load() {
		minWaitingTime /= 8
	}
	if lookup.GetRetryAfterMs() > 0 || waitingTime < minWaitingTime || current != nil && !s.reserveProbe(current) {
		return false
	}
	for _, ingress := range silent {
		pool.markSuspect(ingress)
	}
	return pool.spendHedgeCredits() || waitingTime.Milliseconds() >= s.client.GetLatestEpoch().Parameters.GetEvidenceTimeoutMs()
}

// sendBundle uploads to target, as a probe if current is not nil.
func (s *submission) sendBundle(ctx context.Context, target *endpoint, current *upload) (*verify.Decision, error) {
	sentAt := time.Now()
	s.sentAt.Store(&sentAt)
	s.isUnacknowledged.Store(true)
	isLarge := s.bundle.GetSize() > smallUploadBytes
	if isLarge {
		var stopTracking func()
		ctx, stopTracking = s.trackUpload(ctx, current)
		defer stopTracking()
	}
	defer s.watchStorage(ctx, target)()
	stopWatching := s.client.pool.watchEndpoint(target, s.bundle.GetSize(), s.earlyHedges)
	response, err := target.getService().Submit(rpc.RequestAcknowledgement(ctx, func() {
		stopWatching()
		if isLarge { // The time of the transfer is not the ingress's delay.
			s.sentAt.Store(new(time.Now()))
		}
		s.isUnacknowledged.Store(false)
		s.client.pool.recordAcknowledgement(target, sentAt)
	}), s.buildMessage())
	stopWatching()
	s.client.pool.recordHint(response.GetIngressHint(), false)
	switch {
	case err != nil && errors.Is(context.Cause(ctx), errKeepWaiting):
		return nil, errKeepWaiting
	case connect.CodeOf(err) == connect.CodeFailedPrecondition:
		s.discardSignature()
		return nil, err
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		// Attestations are verified only now, because a correct client would pay for it in every call.
		// The result only improves the text: the proposal may have been decided under an attestor's former key.
		if localErr := s.client.checkAttestations(ctx, s.bundle); errors.Is(localErr, ErrInvalid) {
			return nil, &claimError{kind: ErrInvalid, text: localErr.Error()}
		}
		return nil, err
	case err != nil:
		return nil, err
	case s.detach && response.GetCertificate() == nil:
		s.client.pool.endRefusalStreaks(target)
		return nil, newPendingClaim(s.proposalID)
	}
	decision, err := s.client.verifyProposalCertificate(response.GetCertificate(), s.proposalID)
	if err == nil {
		s.client.pool.endRefusalStreaks(target)
		s.client.pool.recordLatency(target, time.Since(sentAt), time.Now())
	}
	return decision, err
}
