package mempool

import (
	"math"
	"time"
)

// journal/round-pacing.md has the measurements behind these values.
const (
	// burstBlockRate is the recent rate, in blocks per second, below which rounds are not paced. It covers a lone decision.
	burstBlockRate = 8
	// Without load, the interval is longer by one block interval for each validatorsPerInterval validators, up to maxIntervalFactor.
	validatorsPerInterval, maxIntervalFactor = 12, 5
	// halvingAttemptRate is the load, in attempts per second, at which that interval is halved.
	halvingAttemptRate = 500
)

// roundPacer lengthens the time between blocks under a light, continuous load. A round costs each validator about two
// signature checks per validator, whatever the block holds.
type roundPacer struct {
	minInterval, maxInterval time.Duration
	// blockRate and attemptRate are counts that decay with a time constant of one second, as of updatedAt.
	blockRate, attemptRate float64
	updatedAt              time.Duration
}

func newRoundPacer(validatorCount int, blockInterval, leaderTimeout time.Duration) *roundPacer {
	factor := time.Duration(min(validatorCount/validatorsPerInterval, maxIntervalFactor))
	return &roundPacer{minInterval: blockInterval, maxInterval: min(factor*blockInterval, leaderTimeout/7)}
}

func (p *roundPacer) recordBlock(now time.Duration, attemptCount int) {
	decay := math.Exp((p.updatedAt - now).Seconds())
	p.blockRate, p.attemptRate, p.updatedAt = p.blockRate*decay+1, p.attemptRate*decay+float64(attemptCount), now
}

// enterTerm lets a new leader drain the backlog at full speed.
func (p *roundPacer) enterTerm() { p.blockRate = 0 }

func (p *roundPacer) getInterval() time.Duration {
	if p.blockRate < burstBlockRate {
		return p.minInterval
	}
	return p.getPacedInterval()
}

// getPacedInterval returns the interval for the present load, once it is continuous.
func (p *roundPacer) getPacedInterval() time.Duration {
	return max(time.Duration(float64(p.maxInterval)/(1+p.attemptRate/halvingAttemptRate)), p.minInterval)
}
