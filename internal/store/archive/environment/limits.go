package environment

import (
	"time"
)

const (
	// MaxProbeInterval bounds the time until the loss of the whole object store is noticed.
	MaxProbeInterval = 10 * time.Second
	// CheckPause paces the checks that find an object intact.
	CheckPause = 5 * time.Millisecond
	// StepPause keeps a builder that is behind from occupying a core.
	StepPause = time.Millisecond
	// MaxStepItems entries and blocks take a few milliseconds.
	MaxStepItems = 512
	// minReadLimit exceeds the row of any unit.
	minReadLimit = 5 << 20
	// After BucketIdleTime without an answered request, a watchdog makes one. After BucketSilenceTimeout, it reports an error.
	BucketIdleTime       = 4 * time.Second
	BucketSilenceTimeout = MaxProbeInterval - time.Second
)

func GetTransferTime(size, bytesPerSecond uint64) time.Duration {
	return time.Duration(float64(size) / float64(bytesPerSecond) * float64(time.Second))
}

func (e *Environment) GetMaxReadLength() uint64 {
	return max(2*e.Log.Parameters.GetMaxBundleBytes(), minReadLimit)
}

// RetryDelay follows a failed background operation.
const RetryDelay = time.Second
