package client

import "time"

const (
	// minTrialInterval is how long a circuit stays open at first. The interval doubles with each failed trial, up to maxTrialInterval.
	minTrialInterval, maxTrialInterval = 2 * time.Second, 32 * time.Second
	// For refusalTimeout after an overload error, other ingresses are preferred, and a lookup precedes each scan and upload.
	refusalTimeout = 10 * time.Second
)

// breaker is the circuit breaker of one endpoint. It only orders the endpoints, so a call always finds one. pool.mutex guards it.
//
//	State      Condition                      Requests
//	closed     openUntil is zero              All, unless hasRefused holds and another ingress has not refused
//	open       now is before openUntil        Only those that have no closed endpoint left
//	half-open  openUntil has passed           One trial, which opens the circuit again until it succeeds
type breaker struct {
	openUntil     time.Time
	trialInterval time.Duration
	// refusedAt is the time of the latest overload error. An admission does not clear it, so a liar gains nothing by admitting a few calls.
	refusedAt time.Time
	// Until sharedUntil, a new submission takes the latest refusal, which named sharedRetryDelay, without a request.
	sharedUntil      time.Time
	sharedRetryDelay time.Duration
}

func (b *breaker) isClosed() bool { return b.openUntil.IsZero() }

func (b *breaker) isOpen(now time.Time) bool { return now.Before(b.openUntil) }

func (b *breaker) hasRefused(now time.Time) bool { return now.Sub(b.refusedAt) < refusalTimeout }

// startTrial follows the selection of the endpoint for a request.
func (b *breaker) startTrial(now time.Time, endpoints []*endpoint) {
	if !b.isClosed() && !b.isOpen(now) {
		b.trialInterval = b.getNextTrialInterval(endpoints)
		b.openUntil = now.Add(b.trialInterval)
	}
}

// getNextTrialInterval backs off only while at least two thirds of the circuits are closed. After an outage of the
// whole cluster, the first few endpoints that answer would otherwise carry all the load for maxTrialInterval.
func (b *breaker) getNextTrialInterval(endpoints []*endpoint) time.Duration {
	failedCount := 0
	for _, other := range endpoints {
		if !other.isClosed() {
			failedCount++
		}
	}
	if 3*failedCount > len(endpoints) {
		return minTrialInterval
	}
	return min(2*max(b.trialInterval, minTrialInterval), maxTrialInterval)
}

func (p *pool) openCircuit(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.openUntil = time.Now().Add(max(target.trialInterval, minTrialInterval))
	p.startAddressProbe()
}

func (p *pool) closeCircuit(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.openUntil, target.trialInterval = time.Time{}, 0
}

// recordRefusal reports whether more endpoints than may lie have refused recently, so that the cluster is overloaded.
func (p *pool) recordRefusal(target *endpoint) (isConfirmed bool) {
	p.overloadCount.Add(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.refusedAt = time.Now()
	refusingCount := 0
	for _, other := range p.listEndpoints() {
		if other.hasRefused(target.refusedAt) {
			refusingCount++
		}
	}
	return refusingCount >= p.getAgreementCount()
}

func (p *pool) hasRefused(target *endpoint) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return target.hasRefused(time.Now())
}
