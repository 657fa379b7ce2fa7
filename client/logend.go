package client

import (
	"context"
	"time"
)

// confirmationRoundTrips is the time that a confirmation has after an unconfirmed read, in multiples of that read's duration.
const confirmationRoundTrips = 3

// findAvailableEnd returns the confirmed size of the log, or calls onStaleEnd and returns an unconfirmed one.
// The duration of the unconfirmed read tells a slow link, for which it waits up to maxWait, from a stopped cluster.
func findAvailableEnd(ctx context.Context, maxWait time.Duration, onStaleEnd func(), findSize func(ctx context.Context, requiresCurrent bool) (uint64, error)) (uint64, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		maxWait = min(maxWait, time.Until(deadline)/2)
	}
	confirmationCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var confirmedSize uint64
	var confirmationErr error
	waitUntil, done := time.Now().Add(maxWait), make(chan struct{})
	go func() {
		defer close(done)
		confirmedSize, confirmationErr = findSize(confirmationCtx, true)
	}()
	select {
	case <-done:
		return confirmedSize, confirmationErr
	case <-time.After(min(maxWait, confirmationTimeout)):
	}
	startedAt := time.Now()
	staleSize, err := findSize(ctx, false)
	timer := time.AfterFunc(min(confirmationRoundTrips*time.Since(startedAt), time.Until(waitUntil)), cancel)
	defer timer.Stop()
	if <-done; confirmationErr == nil || confirmationCtx.Err() == nil {
		return confirmedSize, confirmationErr
	}
	onStaleEnd()
	return staleSize, err
}
