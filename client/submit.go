package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

var errOverloaded = errors.New("validator is overloaded")

// maxUnaskedUploadBytes is the size above which a lookup precedes even the first upload, so that a refusal precedes the body.
const maxUnaskedUploadBytes = 1 << 20

// Request is a change with its evidence.
type Request struct {
	// IdempotencyKey defaults to a digest of the other fields, so that repeating a request
	// returns the first decision. Use BuildTimedKey if Bundle has no recent attestation: validators then
	// need not search the archive.
	IdempotencyKey string
	// Caller is the identity for which a client with the gateway role proposes. The entry records it, and it is throttled separately.
	Caller string
	// ExecutionID is an exclusive claim ID of a client with the gateway role. Any claim of the request's authorization
	// uses it up, so other executors cannot apply a second request that has it.
	ExecutionID string
	// ProposedAt, unless zero, has the effect of the time in BuildTimedKey, for any IdempotencyKey. A retry needs the
	// same value. Once retention has deleted an entry, a request needs one of the two, or an attestation.
	ProposedAt time.Time
	Change     *pb.Change
	Bundle     *bundle.Bundle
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
		Caller:         r.Caller,
		ExecutionId:    r.ExecutionID,
		Change:         r.Change,
		ManifestDigest: manifestDigest[:],
	}
	if !r.ProposedAt.IsZero() {
		proposal.ProposedAtMs = r.ProposedAt.UnixMilli()
	}
	if proposal.IdempotencyKey == "" {
		key := signing.Hash("default-idempotency-key",
			[]byte(r.Change.GetAction()), []byte(r.Change.GetResource()), []byte(r.Change.GetContent()), manifestDigest[:])
		if r.Caller != "" {
			key = signing.Hash("default-idempotency-key", key[:], []byte(r.Caller))
		}
		if r.ExecutionID != "" {
			key = signing.Hash("default-execution-key", key[:], []byte(r.ExecutionID))
		}
		if proposal.ProposedAtMs != 0 {
			key = signing.Hash("default-dated-key", key[:], fmt.Append(nil, proposal.ProposedAtMs))
		}
		proposal.IdempotencyKey = key.String()[:32]
	}
	if _, err := genesis.ValidateProposal(proposal); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return proposal, nil
}

// Submit returns the verified decision on request. A refusal or an escalation is a decision, not an error.
// If ctx ends first, the proposal may still be decided: submit the same request again. WaitByID does not suffice, because an epoch change can drop it.
// A request that CheckSecrets refuses is not sent.
func (c *Client) Submit(ctx context.Context, request Request) (*verify.Decision, error) {
	_, decision, err := c.submitRequest(ctx, request, false)
	return decision, err
}

// SubmitDetached returns the proposal ID once the proposal is decided, or more validators than may lie report
// that a quorum has stored its evidence.
func (c *Client) SubmitDetached(ctx context.Context, request Request) (signing.Digest, error) {
	proposalID, _, err := c.submitRequest(ctx, request, true)
	if err != nil && !errors.Is(err, ErrPending) {
		return signing.Digest{}, err
	}
	return proposalID, nil
}

// submitRequest selects the ingress before the scan, so that a new connection opens meanwhile.
func (c *Client) submitRequest(ctx context.Context, request Request, detach bool) (signing.Digest, *verify.Decision, error) {
	growStack(0)
	s, err := c.prepareSubmission(request, detach)
	if err != nil {
		if err := request.scanForSecrets(ctx); err != nil { // The other error may quote the secret.
			return signing.Digest{}, nil, err
		}
		if s, err = retryWithCurrentLimit(ctx, c, func() (*submission, error) { return c.prepareSubmission(request, detach) }); err != nil {
			return signing.Digest{}, nil, err
		}
	}
	if err := c.checkKeyTime(s.proposal.GetIdempotencyKey()); err != nil {
		return signing.Digest{}, nil, err
	}
	isScanned := c.pool.scanBeforeFirstHint(ctx, request)
	ingress := c.pool.acquireIngress(ctx)
	s.ingress.Store(ingress)
	defer s.releaseIngress()
	isAdmitted := false
	if c.pool.hasRefused(ingress) && !c.pool.calls.hasCall(s.proposalID) {
		if ingress, isAdmitted, err = s.waitForAdmission(ctx, ingress); err != nil {
			return s.proposalID, nil, err
		}
	}
	deliverProposal := func(isRepeated bool) (*verify.Decision, error) {
		s.needsLookup.Store(isRepeated || s.bundle.GetSize() > maxUnaskedUploadBytes || !isAdmitted && c.pool.hasRefused(ingress))
		delivery := operation[*verify.Decision]{
			send: s.send, first: ingress, hedgeDelay: getHedgeDelay(s.bundle.GetSize()),
			getDeadline: c.pool.getPhaseDeadline, rankEndpoint: c.pool.rankIngress, budget: c.pool.budget,
			usesFallbacks: true,
		}
		decision, err := execute(ctx, c.pool, delivery)
		if errors.Is(err, errUnknownSalt) {
			s.omitSalt()
			return execute(ctx, c.pool, delivery)
		}
		return decision, err
	}
	var decision *verify.Decision
	// Callers repeat the requests that are late, so further scans would add load exactly when CPU time is short.
	if !isScanned && !c.pool.calls.hasCall(s.proposalID) {
		decision, err = c.findDecisionIfSecret(ctx, request, ingress)
	}
	switch {
	case decision != nil || err != nil:
	case detach: // It must not wait for the decision that a concurrent call awaits.
		decision, err = deliverProposal(false)
	default:
		decision, err = c.pool.calls.runExclusively(ctx, s.proposalID, deliverProposal)
	}
	return s.proposalID, decision, err
}

// SignRequest returns the message that Submit would send now, for use with another HTTP or gRPC client.
func (c *Client) SignRequest(request Request, detach bool) (*pb.SubmitRequest, error) {
	submission, err := c.prepareSubmission(request, detach)
	if err != nil {
		return nil, err
	}
	return submission.buildMessage(context.Background())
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
	// upload is the latest of a large bundle.
	upload atomic.Pointer[upload]
	// ingress is the endpoint at which the submission began, until the proposal is stored or that request has failed.
	ingress  atomic.Pointer[endpoint]
	isStored atomic.Bool
	// needsLookup is set once the proposal may have been sent, or an upload may be refused. A lookup then precedes each upload.
	needsLookup atomic.Bool
	// deferred is set to proposal once a validator has said that its domain waits.
	deferred atomic.Pointer[pb.Proposal]

	mutex     sync.Mutex
	signed    *pb.SignedProposal
	salt      []byte
	omitsSalt bool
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
		client: c, proposal: proposal, proposalID: signing.HashProposal(proposal), bundle: request.Bundle, detach: detach,
	}, nil
}

func (s *submission) releaseIngress() {
	if ingress := s.ingress.Swap(nil); ingress != nil {
		s.client.pool.releaseIngress(ingress)
	}
}

func (s *submission) recordStorage() {
	if s.releaseIngress(); !s.isStored.Swap(true) {
		s.client.pool.budget.recordStorage()
	}
}

// buildMessage signs for half of the allowed lifetime, which tolerates as much clock skew in one direction as in
// the other. It reuses the signature while at least half of that remains, so that a hedge is the same attempt.
func (s *submission) buildMessage(ctx context.Context) (*pb.SubmitRequest, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nowMs, lifetimeMs := time.Now().UnixMilli(), s.client.GetLatestEpoch().Parameters.GetMaxProposalLifetimeMs()
	if s.signed.GetExpiresAtMs() < nowMs+lifetimeMs/4 {
		if err := s.signProposal(ctx, nowMs+lifetimeMs/2); err != nil {
			return nil, err
		}
	}
	return &pb.SubmitRequest{SignedProposal: s.signed, Evidence: s.bundle.GetEvidence(), Detach: s.detach, Salt: s.salt}, nil
}

func (s *submission) compressMessage(message *pb.SubmitRequest) *pb.SubmitRequest {
	if message.CompressedContents = rpc.CompressContents(s.bundle.Contents); message.CompressedContents != nil {
		message.Evidence.Contents = nil
	}
	return message
}

func (s *submission) discardSignature() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.signed = nil
}

func (s *submission) send(ctx context.Context, target *endpoint, inFlight []*sentRequest) (*verify.Decision, error) {
	decision, err := s.sendIfNeeded(ctx, target, inFlight)
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		rpc.ReportRefusal(ctx)
	}
	switch {
	case err == nil || errors.Is(err, ErrPending):
		s.recordStorage()
	case isDomainWaiting(err):
		s.deferred.Store(s.proposal)
		s.releaseIngress()
	case len(inFlight) == 0:
		s.releaseIngress()
		if !errors.Is(err, errHedgeUnneeded) { // The end of an epoch may have dropped the proposal. Its next storage refills the budget too.
			s.isStored.Store(false)
		}
	}
	return decision, err
}

// sendIfNeeded sends the bundle to target, unless a lookup there shows that it is not needed or would be refused.
func (s *submission) sendIfNeeded(ctx context.Context, target *endpoint, inFlight []*sentRequest) (*verify.Decision, error) {
	if !s.needsLookup.Swap(true) {
		return s.sendBundle(ctx, target, nil)
	}
	startedAt := time.Now()
	response, err := lookUpProposal(ctx, target, s.proposalID, s.deferred.Load())
	uploads := slices.DeleteFunc(inFlight, func(pending *sentRequest) bool { return !pending.isUpload() })
	if len(uploads) == 0 { // One slow validator must not extend the timeouts of the others.
		s.client.pool.recordHint(target, response.GetIngressHint())
	}
	switch {
	case err != nil && findUnverifiedError(err) == nil:
		return nil, err
	case response.GetCertificate() != nil:
		return s.client.verifyProposalCertificate(response.GetCertificate(), s.proposalID)
	case response.GetState() == pb.ProposalState_PROPOSAL_STATE_STORED && s.detach:
		return nil, newPendingClaim(s.proposalID)
	case response.GetState() == pb.ProposalState_PROPOSAL_STATE_STORED || response.GetEvidenceStored():
		if s.recordStorage(); len(uploads) > 0 {
			return nil, errHedgeUnneeded
		}
		return s.pollDecision(ctx, target)
	case len(uploads) > 0:
		current := s.findProgressingUpload()
		if !s.approveHedge(response, time.Since(startedAt), uploads, current) {
			return nil, errHedgeUnneeded
		}
		s.client.pool.hedgeCount.Add(1)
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
	if findUnverifiedError(err) != nil {
		return nil, errHedgeUnneeded
	}
	return decision, err
}

// approveHedge reports whether to repeat the uploads that are in flight. It does not if the validator that gave lookup
// is about as slow as their ingresses, so a slow cluster gets no additional load.
func (s *submission) approveHedge(lookup *pb.GetDecisionResponse, lookupTime time.Duration, uploads []*sentRequest, current *upload) bool {
	pool, latest := s.client.pool, uploads[len(uploads)-1]
	reported, storageDelay := latest.responder.phase.Load(), getStorageDelay(lookup.GetIngressHint())
	// Whatever has delayed the lookup, such as the client's own backlog, has probably delayed the upload too.
	waitingTime := time.Since(reported.startedAt) - 2*max(lookupTime-max(storageDelay/4, minStorageTimeout), 0)
	minWaitingTime, tokenCount := storageDelay*3/2, duplicateTokens
	if lookup.GetState() == pb.ProposalState_PROPOSAL_STATE_ORDERED {
		minWaitingTime = 4 * storageDelay
	} else if reported.progress == rpc.ProgressSent {
		minWaitingTime, tokenCount = storageDelay/4, retryTokens
	}
	if lookup.GetRetryAfterMs() > 0 || waitingTime < minWaitingTime || time.Now().Before(pool.getPhaseDeadline(latest)) || current != nil && !s.reserveProbe(current) {
		return false
	}
	for _, pending := range uploads {
		pool.openCircuit(pending.target)
	}
	return pool.budget.spendTokens(tokenCount) || waitingTime.Milliseconds() >= s.client.GetLatestEpoch().Parameters.GetEvidenceTimeoutMs()
}

// sendBundle uploads to target, as a probe if current is not nil.
func (s *submission) sendBundle(ctx context.Context, target *endpoint, current *upload) (*verify.Decision, error) {
	sentAt, tracked := time.Now(), getResponder(ctx)
	tracked.phase.Store(&phase{startedAt: sentAt, uploadBytes: s.bundle.GetSize()})
	if s.bundle.GetSize() > smallUploadBytes {
		var stopTracking func()
		ctx, stopTracking = s.trackUpload(ctx, current)
		defer stopTracking()
	}
	message, err := s.buildMessage(ctx)
	if err != nil {
		return nil, err
	}
	message = s.compressMessage(message)
	message.ScannedRulesId = secrets.RulesID // submitRequest sends nothing that it or a concurrent call has not scanned.
	response, err := target.getService().Submit(rpc.RequestProgress(ctx, func(progress rpc.Progress) {
		if tracked.phase.Store(s.client.pool.recordProgress(target, progress)); progress == rpc.ProgressStored {
			s.recordStorage()
		}
	}), message)
	s.client.pool.recordHint(target, response.GetIngressHint())
	switch {
	case err != nil && errors.Is(context.Cause(ctx), errHedgeUnneeded):
		return nil, errHedgeUnneeded
	case connect.CodeOf(err) == connect.CodeFailedPrecondition:
		s.discardSignature()
		return nil, err
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		// Attestations are verified only now, because a correct client would pay for it in every call.
		// The result only improves the text: the proposal may have been decided under an attestor's former key.
		if localErr := s.client.checkAttestations(ctx, s.bundle); errors.Is(localErr, ErrInvalid) {
			return nil, &unverifiedError{kind: ErrInvalid, text: localErr.Error()}
		}
		return nil, err
	case err != nil:
		return nil, err
	case s.detach && response.GetCertificate() == nil:
		return nil, newPendingClaim(s.proposalID)
	}
	decision, err := s.client.verifyProposalCertificate(response.GetCertificate(), s.proposalID)
	if err == nil {
		s.client.pool.recordLatency(target, time.Since(sentAt), time.Now())
	}
	return decision, err
}
