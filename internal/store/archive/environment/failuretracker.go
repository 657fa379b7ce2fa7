package environment

import (
	"time"
)

// lastingFailureTime is the time after which the status reports an operation that keeps failing.
const lastingFailureTime = 5 * time.Second

// FailureTracker tells a lasting failure of a repeated operation from a transient one. The zero value has none.
type FailureTracker struct {
	lastError       error
	firstAt, lastAt time.Duration
}

func (t *FailureTracker) RecordResult(now time.Duration, err error) {
	if t.lastError == nil {
		t.firstAt = now
	}
	t.lastError, t.lastAt = err, now
}

// DescribeLasting returns the latest error if all attempts over lastingFailureTime have failed, or else "".
func (t *FailureTracker) DescribeLasting() string {
	if t.GetDuration() < lastingFailureTime {
		return ""
	}
	return t.lastError.Error()
}

// GetDuration returns the time over which all attempts have failed, or 0.
func (t *FailureTracker) GetDuration() time.Duration {
	if t.lastError == nil {
		return 0
	}
	return t.lastAt - t.firstAt
}
