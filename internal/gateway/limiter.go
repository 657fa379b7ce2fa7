package gateway

import (
	"maps"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const limiterSweepInterval = time.Minute

// cancellationBurstFactor is the number of instances whose running calls a caller can cancel through one instance at once.
// Cancellations have their own limiter, because no MCP client repeats a throttled notification, and the calls hold the slots of theirs.
const cancellationBurstFactor = 16

// limiter bounds the rate and the concurrency of each caller, so that one caller cannot exhaust what all of them share.
type limiter struct {
	limits Limits

	mutex   sync.Mutex
	usages  map[string]*usage
	sweptAt time.Time
}

type usage struct {
	bucket      *rate.Limiter
	activeCount int
}

// newLimiter multiplies limits.ConcurrentCalls by burstFactor.
func newLimiter(limits Limits, burstFactor int) *limiter {
	limits.ConcurrentCalls = min(limits.ConcurrentCalls, math.MaxInt/burstFactor) * burstFactor
	return &limiter{limits: limits, usages: map[string]*usage{}}
}

// admitCall returns a function that ends the call.
func (l *limiter) admitCall(callerName string) (release func(), _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.sweptAt) > limiterSweepInterval {
		maps.DeleteFunc(l.usages, func(_ string, u *usage) bool { return u.activeCount == 0 && int(u.bucket.Tokens()) >= u.bucket.Burst() })
		l.sweptAt = time.Now()
	}
	u := l.usages[callerName]
	if u == nil {
		u = &usage{bucket: rate.NewLimiter(rate.Limit(l.limits.CallsPerSecond), l.limits.ConcurrentCalls)}
		l.usages[callerName] = u
	}
	if u.activeCount >= l.limits.ConcurrentCalls {
		return nil, newAnswer(statusThrottled, "caller %q has %d calls in progress, which is the limit concurrent_calls", callerName, u.activeCount)
	}
	if !u.bucket.Allow() {
		return nil, newAnswer(statusThrottled, "caller %q exceeds the limit of %v calls per second", callerName, l.limits.CallsPerSecond)
	}
	u.activeCount++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		u.activeCount--
	}, nil
}
