package client

import (
	"sync/atomic"
	"time"
)

const (
	minAcknowledgementTimeout = 20 * time.Millisecond
	// sendTimePerSubmission is the client's own time for one submission of a burst.
	sendTimePerSubmission = 150 * time.Microsecond
	// smallUploadBytes get no transfer time, because sending them twice costs little.
	smallUploadBytes = 256 << 10
)

// getAcknowledgementTimeout returns the time in which a healthy validator acknowledges an upload or answers a lookup.
// It is 0 while no hint has a storage delay. See journal/client-latency.md.
func (p *pool) getAcknowledgementTimeout(uploadBytes uint64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	storageDelay := p.current.Load().steering.latest.storageDelay
	if storageDelay == 0 {
		return 0
	}
	return max(storageDelay/3, 2*p.minAcknowledgementTime, minAcknowledgementTimeout) +
		time.Duration(p.unstoredCount)*sendTimePerSubmission + getTransferTime(max(uploadBytes, smallUploadBytes)-smallUploadBytes)
}

func (p *pool) recordAcknowledgement(target *endpoint, sentAt time.Time) {
	now := time.Now()
	target.acknowledgedAt.Store(&now)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(sentAt); p.minAcknowledgementTime == 0 || elapsed < p.minAcknowledgementTime {
		p.minAcknowledgementTime = elapsed
	}
}

// watchEndpoint sends on timeouts, without blocking, if target acknowledges nothing for the acknowledgement timeout.
// An acknowledgement of another request restarts that time, because the requests share one connection.
func (p *pool) watchEndpoint(target *endpoint, uploadBytes uint64, timeouts chan<- time.Time) (stop func()) {
	var isStopped atomic.Bool
	var checkTimeout func()
	silentSince := time.Now()
	checkTimeout = func() {
		if isStopped.Load() {
			return
		}
		if acknowledgedAt := target.acknowledgedAt.Load(); acknowledgedAt != nil && acknowledgedAt.After(silentSince) {
			silentSince = *acknowledgedAt
		}
		if remaining := p.getAcknowledgementTimeout(uploadBytes) - time.Since(silentSince); remaining > 0 {
			time.AfterFunc(remaining, checkTimeout)
			return
		}
		select {
		case timeouts <- time.Now():
		default:
		}
	}
	timeout := p.getAcknowledgementTimeout(uploadBytes)
	if timeout == 0 {
		return func() {}
	}
	timer := time.AfterFunc(timeout, checkTimeout)
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}
