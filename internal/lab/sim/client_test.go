package sim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	retryDelay        = 100 * time.Millisecond
	defaultHedgeDelay = time.Second
)

// requestOptions selects a case and the behavior of its client. The zero value is a valid change.
type requestOptions struct {
	workload.Options
	// isBorderline makes each judge's verdict random.
	isBorderline bool
	// mayEscalate makes the checker accept an escalation, because it does not see injected judge failures.
	mayEscalate bool
	// isDetached clients stop retrying once an honest validator reports that the evidence is stored.
	isDetached bool
	// omitsSalt leaves the salt to each ingress.
	omitsSalt bool
	// reusedKey, if not empty, is the idempotency key of another request.
	reusedKey  string
	hedgeDelay time.Duration
	// ingress, if not nil, receives the first attempt.
	ingress *node
}

// request is one proposal and the client that retries it until it has a verified answer.
type request struct {
	*simulation
	requestOptions
	source *workload.Case
	// staleAtMs is the expiry from which the judges must reject the evidence as stale.
	staleAtMs   int64
	createdAtMs int64
	proposal    *pb.Proposal
	proposalID  signing.Digest
	signed      *pb.SignedProposal
	// attemptCount identifies the latest attempt. Only its failure or delay causes another.
	attemptCount int
	lastError    error

	// endorsedBy and rejectedBy hold the validators whose judges gave that verdict at any time.
	endorsedBy, rejectedBy validatorset.Set
	isStored               bool
	isDecisionPromised     bool
	hasKeyConflict         bool
	// receipt is the first verified one.
	receipt   *pb.Certificate
	decidedAt time.Duration
}

func (s *simulation) submit(options requestOptions) *request {
	return s.submitCase(s.generateCase(options.Options), options, cmp.Or(options.reusedKey, s.buildTimedKey(fmt.Sprint("request-", len(s.requests)))))
}

func (s *simulation) buildTimedKey(suffix string) string {
	return client.BuildTimedKey(time.UnixMilli(startTimeMs).Add(s.now), suffix)
}

// getIssuedAtMs returns the time of the attestations that are generated now.
func (s *simulation) getIssuedAtMs() int64 {
	return startTimeMs + s.now.Truncate(evidenceLifetime/2).Milliseconds()
}

func (s *simulation) generateCase(options workload.Options) *workload.Case {
	return require.Value(s.getGenerator(s.bundleShape, s.getIssuedAtMs()).Generate(s.random.Uint64N(1e9), options))
}

func buildProposal(source *workload.Case, key string) *pb.Proposal {
	return require.Value(client.Request{IdempotencyKey: key, Change: source.Change, Bundle: source.Bundle}.BuildProposal(genesistest.ClientName))
}

// submitCase is submit for a given case and idempotency key.
func (s *simulation) submitCase(source *workload.Case, options requestOptions, key string) *request {
	options.hedgeDelay = cmp.Or(options.hedgeDelay, defaultHedgeDelay)
	r := &request{simulation: s, requestOptions: options, source: source, staleAtMs: s.getIssuedAtMs() + evidenceLifetime.Milliseconds(), proposal: buildProposal(source, key)}
	r.proposalID, r.createdAtMs = signing.HashProposal(r.proposal), startTimeMs+s.now.Milliseconds()
	s.requests, s.requestsByID[r.proposalID] = append(s.requests, r), r
	r.sendAttempt()
	return r
}

// drawRequestOptions returns mostly valid changes, and each other kind of case and client at times.
func (s *simulation) drawRequestOptions() requestOptions {
	options := requestOptions{isDetached: s.drawChance(0.15), hedgeDelay: drawElement(s, []time.Duration{10 * time.Millisecond, time.Second, 3 * time.Second})}
	lineageFlip := &simulated.ErrorInjection{Lineages: []string{drawElement(s, s.log.Validators).GetLineage()}}
	switch s.random.IntN(16) {
	case 0:
		options.Kind = workload.Harmful
	case 1:
		options.Kind, options.Injection = workload.Harmful, lineageFlip
	case 2:
		options.Kind, options.Injection = workload.Unsupported, lineageFlip
	case 3:
		options.Kind = workload.Uncalibrated
	case 4:
		options.Injection = lineageFlip
	case 5:
		options.isBorderline = true
	case 6:
		if len(s.requests) > 0 {
			options.reusedKey, options.isDetached = s.requests[len(s.requests)-1].proposal.GetIdempotencyKey(), false
		}
	}
	return options
}

// startLoad submits requestCount random requests within duration, and repeats some of them later.
func (s *simulation) startLoad(requestCount int, duration time.Duration) {
	var offset time.Duration
	for range requestCount {
		if !s.drawChance(0.3) { // Otherwise it joins the previous request's block.
			offset = s.drawDuration(0, duration)
		}
		s.runAfter(offset, func() {
			if r := s.submit(s.drawRequestOptions()); s.drawChance(0.2) {
				s.runAfter(s.drawDuration(0, duration/2), r.sendAttempt)
			}
		})
	}
}

func (r *request) String() string {
	return fmt.Sprintf("%s (%.8s)", r.proposal.GetIdempotencyKey(), r.proposalID.String())
}

func (r *request) isAnswered() bool {
	return r.receipt != nil || r.hasKeyConflict || r.isDetached && r.isDecisionPromised
}

func (r *request) recordVerdict(validator int, verdict pb.Verdict) {
	switch verdict {
	case pb.Verdict_VERDICT_ENDORSE:
		r.endorsedBy.Add(validator)
	case pb.Verdict_VERDICT_REJECT:
		r.rejectedBy.Add(validator)
	}
}

// buildMessage signs as package client does: for half of the lifetime, and again when half of that has passed.
func (r *request) buildMessage() *pb.SubmitRequest {
	nowMs, validityMs := startTimeMs+r.now.Milliseconds(), r.log.Parameters.GetMaxProposalLifetimeMs()/2
	if r.signed.GetExpiresAtMs() < nowMs+validityMs/2 {
		if r.signed = r.fixture.SignSaltedProposal(r.proposal, nowMs+validityMs); r.omitsSalt {
			r.signed = r.fixture.SignProposal(r.proposal, nowMs+validityMs)
		}
	}
	message := &pb.SubmitRequest{SignedProposal: r.signed, Evidence: r.source.Bundle.GetEvidence(), Detach: r.isDetached}
	if len(r.signed.GetSaltDigest()) > 0 {
		message.Salt = r.fixture.DeriveSalt(r.proposal)
	}
	return message
}

// sendAttempt submits to the next node. Earlier attempts stay outstanding, and every answer is checked.
func (r *request) sendAttempt() {
	if r.adoptOldDecision() {
		return
	}
	if r.ingress == nil {
		r.ingress = drawElement(r.simulation, r.nodes)
	}
	r.attemptCount++
	attemptCount, p := r.attemptCount, r.ingress.process
	r.ingress = r.nodes[(r.ingress.index+1)%len(r.nodes)]
	retryAfter := func(delay time.Duration) {
		r.runAfter(delay, func() {
			if attemptCount == r.attemptCount && !r.isAnswered() {
				r.sendAttempt()
			}
		})
	}
	if p == nil {
		retryAfter(retryDelay)
		return
	}
	// The delay grows, as the hedges of a real client are rationed.
	retryAfter(min(r.hedgeDelay<<min(attemptCount-1, 10), max(r.hedgeDelay, defaultHedgeDelay)))
	handleAnswer := func(index uint64, err error) {
		r.tracef("%v: answer to %v: index %d, error %v", p, r, index, err)
		if err == nil {
			err = r.checker.checkReceipt(p, r, index)
		} else {
			r.checker.checkRefusal(p, r, err)
		}
		r.lastError = err
		r.hasKeyConflict = r.hasKeyConflict || errors.Is(err, ingress.ErrKeyConflict) && !p.isByzantine
		retryAfter(retryDelay)
	}
	p.serveSubmission(r.buildMessage(), ingress.Waiter{
		OnStored: func() {
			r.isStored = r.isStored || !p.isByzantine
			r.isDecisionPromised = r.isDecisionPromised || !p.isByzantine && !p.replica.MayDropProposal(r.proposalID)
		},
		// The API reads the receipt outside the loop.
		OnDone: func(index uint64, err error) { p.RunAfter(0, func() { handleAnswer(index, err) }) },
	})
}

// serveSubmission does what the API does once it has read the body.
func (p *process) serveSubmission(message *pb.SubmitRequest, waiter ingress.Waiter) {
	target := p.replica.GetIngress()
	var permit *load.Permit
	permit, err := target.AcquirePermit(message.GetSignedProposal().GetProposal().GetClient(), 0, load.NoTimeout, func(err error) {
		if err != nil {
			waiter.OnDone(0, err)
			return
		}
		p.chargeWorkers(runloop.LaneBulk, submissionCost)
		var submission *ingress.Submission
		p.RunJob(runloop.PoolEvidence, func() { submission, err = target.Prepare(message) }, func() {
			if permit.FinishPreparation(submission.GetEvaluationBytes()); err != nil {
				permit.Release()
				waiter.OnDone(0, err)
				return
			}
			submission.Permit = permit
			target.Submit(submission, waiter)
		})
	})
	if err != nil {
		waiter.OnDone(0, err)
	}
}
