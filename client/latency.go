package client

import (
	"math"
	"time"
)

const (
	// averagingGain is the weight of one submission in the means of the pool, and in the excess of its ingress.
	averagingGain = 1.0 / 16
	// maxSampleExcess limits the effect of one submission with a large bundle or a slow judge.
	maxSampleExcess = 2
	// An ingress is slow while its excess is above maxIngressExcess. The excess decays, so it is tried again.
	maxIngressExcess = 0.25
	excessHalfLife   = 10 * time.Second
)

// latencyExcess estimates the fraction by which the submissions to one ingress take longer than concurrent ones to
// the others. One of 64 ingresses on a starved machine would otherwise set the 99th percentile. See journal/measurements/tail-latency.md.
type latencyExcess struct {
	fraction  float64
	updatedAt time.Time
}

func (e latencyExcess) getFraction(now time.Time) float64 {
	return e.fraction * math.Exp2(-float64(now.Sub(e.updatedAt))/float64(excessHalfLife))
}

func (e latencyExcess) isSlow(now time.Time) bool { return e.getFraction(now) > maxIngressExcess }

// recordLatency accounts for a submission that ingress has answered with a decision.
func (p *pool) recordLatency(ingress *endpoint, latency time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.meanLatency <= 0 {
		p.meanLatency = float64(latency)
		return
	}
	sample := min(float64(latency)/p.meanLatency-1, maxSampleExcess)
	p.meanLatency += averagingGain * sample * p.meanLatency
	fraction := ingress.excess.getFraction(now)
	ingress.excess = latencyExcess{fraction: fraction + averagingGain*(sample-fraction), updatedAt: now}
}
