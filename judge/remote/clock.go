package remote

import (
	"slices"
	"time"
)

// maxCheckGap is the most that the interval between two health checks adds to a timeout.
const maxCheckGap = 2 * checkInterval

// healthClock measures the time in which this process has run. While it is paused it reads no response, so that time says nothing about an agent.
type healthClock struct {
	readAt time.Time
	// pausedDuration is the offset to time.Now.
	pausedDuration time.Duration
}

// getHealthTime returns the time for all fields of health, connection and call. It requires the mutex.
func (a *agent) getHealthTime() time.Time {
	now := time.Now()
	if slices.ContainsFunc(a.endpoints, func(e *endpoint) bool { return e.isCheckScheduled }) {
		a.clock.pausedDuration += max(now.Sub(a.clock.readAt)-maxCheckGap, 0)
	}
	a.clock.readAt = now
	return now.Add(-a.clock.pausedDuration)
}
