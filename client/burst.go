package client

import "time"

const (
	// maxBurstSize submissions that start within maxBurstTime go to one ingress, which then sends their evidence
	// to each peer in one message. See journal/batching.md.
	maxBurstSize = 16
	maxBurstTime = 10 * time.Millisecond
	// minBurstConcurrency is the number of submissions in progress below which batching gains nothing.
	minBurstConcurrency = 32
)

// burst is the current run of submissions to one ingress. pool.mutex guards it.
type burst struct {
	ingress   *endpoint
	startedAt time.Time
	size      int
}

// selectIngress returns the endpoint for the first request of a submission.
func (p *pool) selectIngress() *endpoint {
	now, isBusy := time.Now(), p.window.countActive() >= minBurstConcurrency
	p.mutex.Lock()
	current := p.burst
	p.burst.size++
	isOpen := isBusy && current.size < maxBurstSize && now.Sub(current.startedAt) < maxBurstTime && current.ingress.avoidUntil.IsZero()
	p.mutex.Unlock()
	if isOpen {
		return current.ingress
	}
	selected := p.selectEndpoint(func(candidate *endpoint) int {
		if isBusy && candidate.excess.isSlow(now) {
			return 1
		}
		return 0
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.burst = burst{ingress: selected, startedAt: now, size: 1}
	return selected
}
