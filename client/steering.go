package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// minPreferredCount keeps a hint from directing a client to one validator.
	minPreferredCount = 3
	standbyCount      = 6
	// maxConcurrentLookups applies per endpoint, so a slow validator or client gets fewer lookups although more submissions are late.
	maxConcurrentLookups = 8
	// The reference hint is replaced after maxReferenceAge, or after minReferenceAge if a later hint or a hedge contradicts it.
	minReferenceAge, maxReferenceAge = 2 * time.Second, time.Minute
	referenceHedgeDelay              = 400 * time.Millisecond
	// connectionRaceDelay is the time after which a new client connects to a second validator.
	connectionRaceDelay = 20 * time.Millisecond
	// A burst continues at the next ingress after batchSize unstored submissions. That number grows, up to twice, with a storage delay
	// above baseStorageDelay: a cluster that is short of CPU time gains more from larger batches than their delay costs.
	batchSize        = 16
	baseStorageDelay = 100 * time.Millisecond
	minHedgeDelay    = 60 * time.Millisecond
)

// ingressHint is a pb.IngressHint with the endpoints of this client.
type ingressHint struct {
	// preferred is in the client's own random order, so clients spread over it, and each needs one connection.
	preferred, spare []*endpoint
	storageDelay     time.Duration
}

// steering holds the hints of one epoch. pool.mutex guards it. See journal/steering.md.
//
// The reference comes from a random validator. The ingresses, which lying validators could otherwise make each other,
// may only update it within bounds.
type steering struct {
	reference, latest ingressHint
	// referenceAt is the start of the last request for a reference, and referenceDone is closed when the first has ended.
	referenceAt    time.Time
	referenceDone  chan struct{}
	isContradicted bool
}

func getStorageDelay(hint *pb.IngressHint) time.Duration {
	return time.Duration(hint.GetStorageDelayMs()) * time.Millisecond
}

// resolveHint completes a hint that prefers too few of the client's endpoints. hint may be nil.
func (e *epochEndpoints) resolveHint(hint *pb.IngressHint) ingressHint {
	var listed []*endpoint
	appendEndpoint := func(target *endpoint) {
		if target != nil && !slices.Contains(listed, target) {
			listed = append(listed, target)
		}
	}
	appendValidators := func(validators []uint32) {
		for _, validator := range validators[:min(len(validators), validatorset.MaxValidators)] {
			appendEndpoint(e.byValidator[validator])
		}
	}
	appendValidators(hint.GetPreferred())
	preferredCount := min(max(len(listed), minPreferredCount), len(e.rotation))
	if appendValidators(hint.GetSpare()); len(listed) < preferredCount {
		for _, target := range e.rotation {
			appendEndpoint(target)
		}
	}
	slices.SortFunc(listed[:preferredCount], func(a, b *endpoint) int { return slices.Index(e.rotation, a) - slices.Index(e.rotation, b) })
	return ingressHint{preferred: listed[:preferredCount], spare: listed[preferredCount:], storageDelay: getStorageDelay(hint)}
}

// recordHint adopts the hint of an ingress if a third of its preferred endpoints are in the reference.
func (p *pool) recordHint(hint *pb.IngressHint, isReference bool) {
	current := p.current.Load()
	if hint.GetEpoch() != current.epoch {
		return
	}
	resolved, state := current.resolveHint(hint), &current.steering
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isReference {
		state.reference = resolved
	}
	sharedCount := 0
	for _, target := range resolved.preferred {
		if slices.Contains(state.reference.preferred, target) || slices.Contains(state.reference.spare, target) {
			sharedCount++
		}
	}
	if 3*sharedCount < max(len(resolved.preferred), len(state.reference.preferred)) {
		state.isContradicted = true
	} else {
		state.latest = resolved
	}
}

// recordHedge counts a hedge as contradicting the reference.
func (p *pool) recordHedge() {
	p.hedgeCount.Add(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current.Load().steering.isContradicted = true
}

// refreshReference asks for a reference hint if one is due, and waits only for the first.
// It reports whether the answer showed that the cluster knows the proposal.
func (p *pool) refreshReference(ctx context.Context, proposalID signing.Digest) (isKnown bool) {
	current := p.current.Load()
	if len(current.byValidator) <= minPreferredCount {
		return false
	}
	state := &current.steering
	p.mutex.Lock()
	age, isFirst := time.Since(state.referenceAt), state.referenceAt.IsZero()
	isDue := age > maxReferenceAge || state.isContradicted && age > minReferenceAge
	if isDue {
		state.referenceAt, state.isContradicted = time.Now(), false
	}
	p.mutex.Unlock()
	if isFirst {
		defer close(state.referenceDone)
		source, isKnown := p.fetchReference(ctx, proposalID, time.After(connectionRaceDelay))
		p.preferEndpoint(source) // A client with one submission then needs one connection.
		return isKnown
	}
	if isDue {
		go p.fetchReference(context.WithoutCancel(ctx), proposalID, nil)
	}
	select {
	case <-state.referenceDone:
	case <-ctx.Done():
	}
	return false
}

// fetchReference ignores errors, because a submission needs no hint and reports its own failures.
func (p *pool) fetchReference(ctx context.Context, proposalID signing.Digest, earlyHedges <-chan time.Time) (source *endpoint, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, baseHedgeDelay)
	defer cancel()
	answer, _ := execute(ctx, p, operation[sourcedAnswer[*pb.GetDecisionResponse]]{
		hedgeDelay: referenceHedgeDelay, earlyHedges: earlyHedges, rankEndpoint: p.rankReference,
		send: attachSource(func(ctx context.Context, target *endpoint) (*pb.GetDecisionResponse, error) {
			return lookUpProposal(ctx, target, proposalID, nil)
		}),
	})
	p.recordHint(answer.value.GetIngressHint(), true)
	return answer.source, answer.value.GetState() != pb.ProposalState_PROPOSAL_STATE_UNSPECIFIED
}

// preferEndpoint makes a hinted endpoint the first choice until the next hint.
func (p *pool) preferEndpoint(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hint := &p.current.Load().steering.latest
	listOthers := func(endpoints []*endpoint) []*endpoint {
		return slices.DeleteFunc(slices.Clone(endpoints), func(other *endpoint) bool { return other == target })
	}
	if slices.Contains(hint.preferred, target) || slices.Contains(hint.spare, target) {
		hint.preferred, hint.spare = slices.Insert(listOthers(hint.preferred), 0, target), listOthers(hint.spare)
	}
}

// rankReference prefers the standbys, which are random and outnumber the liars. Under overload, references are replaced
// most often, and each further endpoint would cost a TLS handshake.
func (p *pool) rankReference(target *endpoint, _ bool) int {
	if slices.Contains(p.current.Load().listStandbys(), target) {
		return 0
	}
	return 2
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

// rankIngress returns how often a submission asks each preferred endpoint before it asks target. The caller holds the mutex.
func (p *pool) rankIngress(target *endpoint, isInProgress bool) int {
	current := p.current.Load()
	preferred := current.steering.latest.preferred
	if isInProgress { // The validators that a liar has hinted could all report false progress.
		preferred = current.rotation[:min(minPreferredCount, len(current.rotation))]
	}
	// A client that tried every preferred endpoint would pay a TLS handshake for each, exactly when the cluster is overloaded.
	now, usableCount := time.Now(), 0
	for _, candidate := range preferred[:min(standbyCount, len(preferred))] {
		if candidate.isSuspect(now) {
			continue
		}
		if usableCount++; candidate == target && (usableCount <= minPreferredCount || target.unstoredCount > 0) {
			return 0
		}
	}
	if slices.Contains(preferred[:min(minPreferredCount, len(preferred))], target) || slices.Contains(current.listStandbys(), target) {
		return 2
	}
	return 10
}

// listStandbys returns the endpoints that replace the hinted ones. There are few, because in a stall of the
// whole cluster every client would otherwise connect to every validator.
func (e *epochEndpoints) listStandbys() []*endpoint {
	return e.rotation[:min(standbyCount, len(e.rotation))]
}

// acquireIngress returns the endpoint for the first request of a submission, and the delay of its hedge.
// The caller must call releaseIngress.
func (p *pool) acquireIngress(bundleBytes uint64) (*endpoint, time.Duration) {
	now, isCongested := time.Now(), p.window.isLimited()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.current.Load()
	hint := current.steering.latest
	maxCount := int(batchSize * min(max(hint.storageDelay, baseStorageDelay), 2*baseStorageDelay) / baseStorageDelay)
	if isCongested { // The ingresses' windows are small then.
		maxCount = batchSize / 2
	}
	var selected *endpoint
	var lowestCost [3]int
	for tier, candidates := range [][]*endpoint{hint.preferred, hint.spare, current.listStandbys()} {
		for _, candidate := range candidates {
			cost := [3]int{1, tier, candidate.unstoredCount / batchSize}
			switch {
			case candidate.isSuspect(now):
				cost[0] = 2
			case candidate.unstoredCount < maxCount && !candidate.excess.isSlow(now) && (tier == 0 || tier == 1 && !isCongested && selected.unstoredCount > 0):
				cost = [3]int{}
			}
			if selected == nil || slices.Compare(cost[:], lowestCost[:]) < 0 {
				selected, lowestCost = candidate, cost
			}
		}
		if lowestCost[0] == 0 {
			break
		}
	}
	selected.startTrial(now, current.rotation)
	selected.unstoredCount++
	p.unstoredCount++
	// Nearly all submissions are ordered by this time, unless the client's own burst delays them.
	delay := max(cmp.Or(hint.storageDelay, baseHedgeDelay)*3/2, minHedgeDelay) + time.Duration(p.unstoredCount)*time.Millisecond
	return selected, min(delay, baseHedgeDelay) + getTransferTime(bundleBytes)
}

func (p *pool) releaseIngress(ingress *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ingress.unstoredCount--
	p.unstoredCount--
}
