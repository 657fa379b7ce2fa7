package judge

import (
	"errors"
	"time"
)

// ErrNotSent means that a call failed before the case reached the judge.
var ErrNotSent = errors.New("the case was not sent")

// TransientError reports that a judge has not assessed a case, for a cause that does not depend on the case.
type TransientError struct {
	// IsRateLimit means that the judge works but has no capacity now. Otherwise the judge has failed.
	IsRateLimit bool
	// RetryAfter is the time before which the judge must not be called again, for any case. 0 means unknown.
	RetryAfter time.Duration
	Cause      error
}

func (e *TransientError) Error() string { return e.Cause.Error() }

func (e *TransientError) Unwrap() error { return e.Cause }

// IsRateLimit reports whether err is due to load, and is therefore no evidence that the judge has failed.
func IsRateLimit(err error) bool {
	transient, isTransient := errors.AsType[*TransientError](err)
	return isTransient && transient.IsRateLimit
}

// GetRetryDelay returns the RetryAfter of err, or 0 if it has none.
func GetRetryDelay(err error) time.Duration {
	if transient, isTransient := errors.AsType[*TransientError](err); isTransient {
		return transient.RetryAfter
	}
	return 0
}
