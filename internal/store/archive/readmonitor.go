package archive

import (
	"slices"
	"time"
)

const (
	// lastingFailureTime is the time after which the status reports an operation that keeps failing.
	lastingFailureTime = 5 * time.Second
	maxUnreadableUnits = 16
)

// failureTracker tells a lasting failure of a repeated operation from a transient one. The zero value has none.
type failureTracker struct {
	lastError       error
	firstAt, lastAt time.Duration
}

func (t *failureTracker) recordResult(now time.Duration, err error) {
	if t.lastError == nil {
		t.firstAt = now
	}
	t.lastError, t.lastAt = err, now
}

// describeLasting returns the latest error if all attempts over lastingFailureTime have failed, or else "".
func (t *failureTracker) describeLasting() string {
	if t.lastError == nil || t.lastAt-t.firstAt < lastingFailureTime {
		return ""
	}
	return t.lastError.Error()
}

// readMonitor is a runFetcher that repeats the failed fetch of a unit until it succeeds, so that the status shows
// unreadable history whatever the cause. It ignores evidence, which a redaction makes unreadable on purpose.
type readMonitor struct {
	env     *environment
	fetcher runFetcher
	// unreadable is in the order of failure. Only the first is repeated, and failure concerns that one.
	unreadable []run
	failure    failureTracker
}

func (m *readMonitor) fetchRun(requested run, done func(*decodedRun, error)) {
	m.fetcher.fetchRun(requested, func(decoded *decodedRun, err error) {
		isKnown := slices.ContainsFunc(m.unreadable, func(other run) bool { return other.getKey() == requested.getKey() })
		if err != nil && requested.isUnit && !isKnown && len(m.unreadable) < maxUnreadableUnits {
			if m.unreadable = append(m.unreadable, requested); len(m.unreadable) == 1 {
				m.handleResult(nil, err)
			}
		}
		done(decoded, err)
	})
}

func (m *readMonitor) handleResult(_ *decodedRun, err error) {
	delay := retryDelay
	if m.failure.recordResult(m.env.Scheduler.GetElapsed(), err); err == nil {
		m.unreadable, delay = slices.Delete(m.unreadable, 0, 1), 0
	}
	if len(m.unreadable) > 0 {
		m.env.Scheduler.RunAfter(delay, m.repeatFetch)
	}
}

func (m *readMonitor) repeatFetch() {
	if firstNumber, _ := m.env.getCatalog().getFirstRetained(); m.unreadable[0].segment.GetNumber() < firstNumber {
		m.handleResult(nil, nil)
	} else {
		m.fetcher.fetchRun(m.unreadable[0], m.handleResult)
	}
}
