package clock

import (
	"time"
	_ "unsafe" // go:linkname requires it.
)

//go:linkname readMonotonicNs runtime.nanotime
func readMonotonicNs() int64

// StartStopwatch returns a function that gives the time since this call, whatever the wall clock does.
// time.Since does not: time.Now has no monotonic reading while the wall clock shows a year after 2157.
func StartStopwatch() (getElapsed func() time.Duration) {
	startNs := readMonotonicNs()
	return func() time.Duration { return time.Duration(readMonotonicNs() - startNs) }
}
