package client

import "time"

const (
	// maxBurstSize submissions that start within maxBurstTime go to one ingress, which then sends their evidence
	// to each peer in one message. See journal/batching.md.
	maxBurstSize = 16
	maxBurstTime = 10 * time.Millisecond
	// maxBurstBytes spreads large bundles, each of which occupies the network of its ingress.
	maxBurstBytes = 2 << 20
	// minBurstConcurrency is the number of submissions in progress below which batching gains nothing.
	minBurstConcurrency = 32
)

// burst is the current run of submissions to one ingress. pool.mutex guards it.
type burst struct {
	ingress     *endpoint
	startedAt   time.Time
	size        int
	bundleBytes uint64
}

// joinBurst adds a bundle to the current burst and returns its ingress, or nil if the burst has no room or is not isEligible.
func (p *pool) joinBurst(bundleBytes uint64, isEligible func(*endpoint) bool) *endpoint {
	now, isBusy := time.Now(), p.window.countActive() >= minBurstConcurrency
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := &p.burst
	hasRoom := current.size < maxBurstSize && current.bundleBytes+bundleBytes <= maxBurstBytes && now.Sub(current.startedAt) < maxBurstTime
	if !isBusy || !hasRoom || !current.ingress.avoidUntil.IsZero() || !isEligible(current.ingress) {
		return nil
	}
	current.size++
	current.bundleBytes += bundleBytes
	return current.ingress
}

// selectIngress returns the endpoint for the first request of a submission.
func (p *pool) selectIngress(bundleBytes uint64) *endpoint {
	if joined := p.joinBurst(bundleBytes, func(*endpoint) bool { return true }); joined != nil {
		return joined
	}
	now, isBusy := time.Now(), p.window.countActive() >= minBurstConcurrency
	selected := p.selectEndpoint(func(candidate *endpoint) int {
		if isBusy && candidate.excess.isSlow(now) {
			return 1
		}
		return 0
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.burst = burst{ingress: selected, startedAt: now, size: 1, bundleBytes: bundleBytes}
	return selected
}
