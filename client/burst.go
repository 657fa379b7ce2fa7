package client

import (
	"time"

	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// maxBurstSize submissions that start within maxBurstTime go to one ingress, which then sends their evidence
	// to each peer in one message. See journal/batching.md.
	maxBurstSize = 16
	maxBurstTime = 10 * time.Millisecond
	// maxBurstBytes bounds the expected packed size of a burst. The ingress sends about 30 times as much, which delays its ballots.
	maxBurstBytes = 224 << 10
	// The three limits grow in proportion to a mean latency above baseBurstLatency, up to maxBurstScale:
	// a cluster that is short of CPU time gains more from larger batches than their delay costs.
	baseBurstLatency = 150 * time.Millisecond
	maxBurstScale    = 2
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
	packedBytes := float64(current.bundleBytes+bundleBytes) * (1 - p.packingSaving)
	scale := min(max(p.meanLatency/float64(baseBurstLatency), 1), maxBurstScale)
	hasRoom := float64(current.size) < scale*maxBurstSize && packedBytes <= scale*maxBurstBytes &&
		float64(now.Sub(current.startedAt)) < scale*float64(maxBurstTime)
	if !isBusy || !hasRoom || !current.ingress.avoidUntil.IsZero() || !isEligible(current.ingress) {
		return nil
	}
	current.size++
	current.bundleBytes += bundleBytes
	return current.ingress
}

// recordDecision notes how well a submitted bundle was packed, and the leader at the time of its receipt.
func (p *pool) recordDecision(decision *verify.Decision, bundleBytes uint64) {
	log, term := p.verifier.GetLatestEpoch(), decision.Certificate.GetCheckpoint().GetHeader().GetTerm()
	saving := max(1-float64(getPackedSize(decision))/float64(bundleBytes+1), 0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.packingSaving += averagingGain * (saving - p.packingSaving)
	p.leaderAddress = log.Validators[log.Leaders[term%uint64(len(log.Leaders))]].GetApiAddress()
}

// selectIngress returns the endpoint for the first request of a submission. A busy client avoids the slow ones,
// and the leader, whose blocks would queue behind the evidence.
func (p *pool) selectIngress(bundleBytes uint64) *endpoint {
	if joined := p.joinBurst(bundleBytes, func(*endpoint) bool { return true }); joined != nil {
		return joined
	}
	now, isBusy := time.Now(), p.window.countActive() >= minBurstConcurrency
	selected := p.selectEndpoint(func(candidate *endpoint) int {
		if isBusy && (candidate.excess.isSlow(now) || candidate.address == p.leaderAddress) {
			return 1
		}
		return 0
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.burst = burst{ingress: selected, startedAt: now, size: 1, bundleBytes: bundleBytes}
	return selected
}
