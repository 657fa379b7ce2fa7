package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// minWorkingSetSize keeps a hint from directing a client to one validator.
	minWorkingSetSize = 3
	standbyCount      = 6
	// maxConcurrentLookups applies per endpoint, so a slow validator or client gets fewer lookups although more submissions are late.
	maxConcurrentLookups = 8
	// A discovery is repeated after maxDiscoveryAge, or after minDiscoveryAge if the hint has failed.
	minDiscoveryAge, maxDiscoveryAge = 2 * time.Second, time.Minute
	// maxHintWait bounds the wait of a new client's burst for its first hint.
	maxHintWait = 100 * time.Millisecond
	// A burst continues at the next ingress after batchSize unstored submissions.
	// See journal/decisions/cheap-client.md.
	batchSize = 6
	// connectionLifetime is less than the time after which an idle connection closes.
	connectionLifetime = 40 * time.Second
)

// ingressHint is a pb.IngressHint with the endpoints of this client.
type ingressHint struct {
	// ingresses holds the preferred endpoints in the client's own random order, so clients spread over them, and then the spare ones.
	ingresses    []*endpoint
	storageDelay time.Duration
}

// steering selects the ingresses of one epoch. pool.mutex guards it. See journal/decisions/client-retries.md.
//
// A discovery takes a hint from a random validator near the client, which names only validators near itself.
// The hinted ingresses update it. Lying ones can name each other, but only until a failure or the next discovery.
type steering struct {
	hint ingressHint
	// roundTrip is that to the source of the latest discovery.
	roundTrip    time.Duration
	discoveredAt time.Time
	hasFailed    bool
	// The first discovery closes hasSource when hint names its source, and hasHint when that has answered.
	hasSource, hasHint chan struct{}
}

func getStorageDelay(hint *pb.IngressHint) time.Duration {
	return time.Duration(hint.GetStorageDelayMs()) * time.Millisecond
}

func (e *epochEndpoints) resolveHint(hint *pb.IngressHint) ingressHint {
	var listed []*endpoint
	appendValidators := func(validators []uint32) {
		for _, validator := range validators[:min(len(validators), validatorset.MaxValidators)] {
			if target := e.byValidator[validator]; target != nil && !slices.Contains(listed, target) {
				listed = append(listed, target)
			}
		}
	}
	appendValidators(hint.GetPreferred())
	listed = slices.DeleteFunc(slices.Clone(e.rotation), func(target *endpoint) bool { return !slices.Contains(listed, target) })
	appendValidators(hint.GetSpare())
	return ingressHint{ingresses: listed, storageDelay: getStorageDelay(hint)}
}

// recordHint adopts the hint of a hinted ingress, or of a discovery if source is nil. Any other validator may be in another region.
func (p *pool) recordHint(source *endpoint, hint *pb.IngressHint) {
	current := p.current.Load()
	if hint.GetEpoch() != current.epoch {
		return
	}
	resolved, state := current.resolveHint(hint), &current.steering
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source == nil || len(state.hint.ingresses) == 0 || slices.Contains(state.hint.ingresses, source) {
		state.hint = resolved
	} else {
		state.hasFailed = true
	}
}

// startDiscovery starts a discovery if one is due.
func (p *pool) startDiscovery(ctx context.Context, current *epochEndpoints) {
	state := &current.steering
	p.mutex.Lock()
	defer p.mutex.Unlock()
	age, isFirst := time.Since(state.discoveredAt), state.discoveredAt.IsZero()
	if age < minDiscoveryAge || age < maxDiscoveryAge && !state.hasFailed {
		return
	}
	candidates := slices.Clone(current.rotation)
	if !isFirst {
		shuffled := candidates
		if state.hasFailed { // Under overload, each further endpoint would cost a TLS handshake.
			shuffled = candidates[:len(current.listStandbys())]
		}
		rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	}
	state.discoveredAt, state.hasFailed = time.Now(), false
	go p.runDiscovery(context.WithoutCancel(ctx), state, candidates, isFirst)
}

// runDiscovery ignores errors, because a submission needs no hint and reports its own failures.
func (p *pool) runDiscovery(ctx context.Context, state *steering, candidates []*endpoint, isFirst bool) {
	ctx, cancel := context.WithTimeout(ctx, baseHedgeDelay)
	defer cancel()
	source, roundTrip := p.dialer.findNearest(ctx, candidates)
	p.mutex.Lock()
	if state.roundTrip = roundTrip; isFirst && source != nil { // The first uploads share the lookup's connection, and do not wait for its answer.
		state.hint.ingresses, source.usedAt = []*endpoint{source}, time.Now()
	}
	p.mutex.Unlock()
	if isFirst {
		close(state.hasSource)
		defer close(state.hasHint)
	}
	if source != nil {
		p.recordHint(nil, fetchHint(ctx, source))
	}
}

// fetchHint returns nil after an error. It names no proposal, because it precedes the scan for secrets.
func fetchHint(ctx context.Context, target *endpoint) *pb.IngressHint {
	response, _ := lookUpProposal(ctx, target, signing.Digest{}, nil)
	return response.GetIngressHint()
}

// lookUpProposal also asks whether the domain of deferred, unless that is nil, still waits.
func lookUpProposal(ctx context.Context, target *endpoint, proposalID signing.Digest, deferred *pb.Proposal) (*pb.GetDecisionResponse, error) {
	select {
	case target.lookupSlots <- struct{}{}:
		defer func() { <-target.lookupSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return target.getService().GetDecision(ctx, &pb.GetDecisionRequest{Selector: selectProposal(proposalID), BeforeSubmit: true, Proposal: deferred})
}

// listStandbys returns the endpoints that replace the hinted ones. There are few, because in a stall of the
// whole cluster every client would otherwise connect to every validator.
func (e *epochEndpoints) listStandbys() []*endpoint {
	return e.rotation[:min(max(standbyCount, e.agreementCount), len(e.rotation))]
}

// listWorkingSet returns the first ingresses without an open circuit, of which one is honest if there are enough.
// Refusals move a client only among those, because it would otherwise pay a TLS handshake for each, exactly when the cluster is overloaded.
func (e *epochEndpoints) listWorkingSet(now time.Time) (workingSet []*endpoint) {
	for _, candidates := range [...][]*endpoint{e.steering.hint.ingresses, e.listStandbys()} {
		for _, candidate := range candidates[:min(len(candidates), 2*standbyCount)] {
			if len(workingSet) < max(minWorkingSetSize, e.agreementCount) && !candidate.isOpen(now) && !slices.Contains(workingSet, candidate) {
				workingSet = append(workingSet, candidate)
			}
		}
	}
	return workingSet
}

// rankIngress returns how often a submission asks each endpoint of the working set before it asks target. The caller holds the mutex.
func (p *pool) rankIngress(target *endpoint) int {
	switch current, now := p.current.Load(), time.Now(); {
	case !slices.Contains(current.listWorkingSet(now), target):
		return max(p.rankStandby(target), standbyRank)
	case target.hasRefused(now):
		return 1
	default:
		return 0
	}
}

// rankStandby prefers a few endpoints that no hint has chosen. The caller holds the mutex.
func (p *pool) rankStandby(target *endpoint) int {
	switch position := slices.Index(p.current.Load().listStandbys(), target); {
	case position < 0:
		return 5 * standbyRank
	case position < minWorkingSetSize:
		return 0
	default:
		return standbyRank
	}
}

// standbyRank exceeds the ranks of the working set.
const standbyRank = 2

func (e *epochEndpoints) isSteered() bool { return len(e.byValidator) > minWorkingSetSize }

// acquireIngress returns the endpoint for the first request of a submission. The caller must call releaseIngress.
func (p *pool) acquireIngress(ctx context.Context) *endpoint {
	current := p.current.Load()
	isSteered := current.isSteered()
	if isSteered {
		p.startDiscovery(ctx, current)
		waitForClose(ctx, current.steering.hasSource, baseHedgeDelay)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isSteered && p.unstoredCount >= batchSize {
		p.mutex.Unlock()
		waitForClose(ctx, current.steering.hasHint, maxHintWait)
		p.mutex.Lock()
	}
	now := time.Now()
	selected := current.selectFallback(now, func(candidate *endpoint) int { return candidate.unstoredCount / batchSize })
	if selected == nil {
		selected = current.selectIngress(now)
	}
	if isSteered && p.unstoredCount >= batchSize && now.Sub(selected.usedAt) > connectionLifetime {
		go fetchHint(ctx, selected) // The handshake then overlaps the scans of the burst.
	}
	selected.startTrial(now, current.rotation)
	selected.usedAt = now
	selected.unstoredCount++
	p.unstoredCount++
	return selected
}

func waitForClose(ctx context.Context, channel <-chan struct{}, timeout time.Duration) {
	select {
	case <-channel:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
}

// selectIngress fills the hinted ingresses in batches. If none is usable, it returns the endpoint of the working set that has refused least recently.
func (e *epochEndpoints) selectIngress(now time.Time) (selected *endpoint) {
	candidates, workingSet := e.steering.hint.ingresses, e.listWorkingSet(now)
	if len(candidates) < minWorkingSetSize || !slices.ContainsFunc(workingSet, func(target *endpoint) bool { return !target.hasRefused(now) }) {
		candidates = workingSet
	}
	for _, candidate := range candidates {
		isUsable := !candidate.isOpen(now) && !candidate.hasRefused(now) && !candidate.excess.isSlow(now)
		if isUsable && (selected == nil || candidate.unstoredCount/batchSize < selected.unstoredCount/batchSize) {
			if selected = candidate; selected.unstoredCount < batchSize {
				break
			}
		}
	}
	switch {
	case selected != nil:
		return selected
	case len(workingSet) == 0:
		return slices.MinFunc(e.listStandbys(), func(a, b *endpoint) int { return a.openUntil.Compare(b.openUntil) })
	default:
		return slices.MinFunc(workingSet, func(a, b *endpoint) int { return a.refusedAt.Compare(b.refusedAt) })
	}
}

func (p *pool) releaseIngress(ingress *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ingress.unstoredCount--
	p.unstoredCount--
}

// findConnectedIngress returns a random healthy endpoint at which a recent submission began, or nil. A call to it needs no handshake.
func (p *pool) findConnectedIngress() (selected *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, count := time.Now(), 0
	for _, target := range p.listEndpoints() {
		if now.Sub(target.usedAt) < connectionLifetime && target.isClosed() && !target.hasRefused(now) {
			if count++; rand.N(count) == 0 {
				selected = target
			}
		}
	}
	return selected
}
