package runloop

import "time"

// Interval names a duration that a Loop measures.
type Interval int

const (
	// IntervalBusy lasts from a wake-up of the loop until it has nothing to run, and IntervalIdle until the next wake-up.
	IntervalBusy Interval = iota
	IntervalIdle
	// IntervalOrderingWait and IntervalBulkWait are the age of a lane's oldest callback when the loop takes its queue.
	IntervalOrderingWait
	IntervalBulkWait
)

// SetObserver makes the loop report each interval to observe. Both are called on the loop.
func (l *Loop) SetObserver(observe func(Interval, time.Duration)) { l.observe = observe }

// observeWait requires l.mutex.
func (l *Loop) observeWait(lane Lane, now time.Duration) {
	if len(l.posted[lane]) > 0 {
		l.observe(IntervalOrderingWait+Interval(lane), max(now-l.firstPostedAt[lane], 0))
	}
}
