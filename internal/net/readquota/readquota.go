// Package readquota limits the rate at which a peer or a client reads history, so that it takes neither the disk, the
// CPUs nor the network from the others.
package readquota

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// ClusterRate is the rate, in bytes per second, at which one validator can read from all others together.
	ClusterRate = 256 << 20
	// BurstTime is the time for which an unused quota accumulates.
	BurstTime = 2 * time.Second
)

// Quota is the token bucket of one reader. Its methods take the elapsed time, and are safe for concurrent use.
type Quota struct{ limiter *rate.Limiter }

// New returns one of shareCount equal shares of ClusterRate.
func New(shareCount int) Quota { return NewWithRate(ClusterRate / float64(max(shareCount, 1))) }

// NewWithRate returns a quota of bytesPerSecond.
func NewWithRate(bytesPerSecond float64) Quota {
	return Quota{rate.NewLimiter(rate.Limit(bytesPerSecond), int(bytesPerSecond*BurstTime.Seconds()))}
}

// ChargeBytes also takes a byteCount above the burst size, which the limiter would refuse in one reservation.
func (q Quota) ChargeBytes(now time.Duration, byteCount int) {
	for ; byteCount > 0; byteCount -= q.limiter.Burst() {
		q.limiter.ReserveN(time.Unix(0, int64(now)), min(byteCount, q.limiter.Burst()))
	}
}

// GetDelay returns the time until the quota covers all earlier reads.
func (q Quota) GetDelay(now time.Duration) time.Duration {
	at := time.Unix(0, int64(now))
	return q.limiter.ReserveN(at, 0).DelayFrom(at)
}
