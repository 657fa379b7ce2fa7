package remote

import (
	"sync"
	"time"
)

const (
	// breakerThreshold is the number of consecutive failures that opens the circuit breaker.
	breakerThreshold = 5
	// probeInterval is the time from a failure to the next probe of an open circuit breaker.
	probeInterval = time.Second
)

// callResult is what a call says about the agent's health.
type callResult int

const (
	resultInconclusive callResult = iota
	resultSuccess
	resultFailure
)

// breaker is a circuit breaker. While it is open, it admits one probe at a time.
type breaker struct {
	mutex        sync.Mutex
	failureCount int
	nextProbeAt  time.Time
	isProbing    bool
}

func (b *breaker) isOpen() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.failureCount >= breakerThreshold
}

// admitCall reports whether a call may start. The caller must pass isProbe to recordResult.
func (b *breaker) admitCall(now time.Time) (isAdmitted, isProbe bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failureCount < breakerThreshold {
		return true, false
	}
	if b.isProbing || now.Before(b.nextProbeAt) {
		return false, false
	}
	b.isProbing = true
	return true, true
}

// recordResult reports whether the result opened or closed the breaker.
func (b *breaker) recordResult(now time.Time, isProbe bool, result callResult) (hasChanged bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasOpen := b.failureCount >= breakerThreshold
	b.isProbing = b.isProbing && !isProbe
	switch result {
	case resultSuccess:
		b.failureCount = 0
	case resultFailure:
		b.failureCount, b.nextProbeAt = b.failureCount+1, now.Add(probeInterval)
	}
	return wasOpen != (b.failureCount >= breakerThreshold)
}
