// Package clock waits in real time. Code on the replica's loop uses runloop.Scheduler instead.
package clock

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

var startTime = time.Now()

// GetDelayToTick returns the time until the age of the process is a multiple of interval. Periodic tasks that sleep
// for it wake an idle process together, and a wake-up costs more than most of them.
func GetDelayToTick(interval time.Duration) time.Duration {
	return interval - time.Since(startTime)%interval
}

// MeasureAge returns the larger of the monotonic and the wall time since start. The monotonic clock stops while the machine
// is suspended, and the wall clock can be set back. Use it where a permission expires. It is negative before start.
func MeasureAge(start time.Time) time.Duration {
	return max(time.Since(start), time.Since(start.Round(0)))
}
