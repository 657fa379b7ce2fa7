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
	maxWait = limitWait(ctx, maxWait)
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

// findReachableLogSize is an unconfirmed findLogSize for which one answer suffices after maxWait.
func (c *Client) findReachableLogSize(ctx context.Context, maxWait time.Duration) (uint64, error) {
	quorumCtx, cancel := context.WithTimeout(ctx, limitWait(ctx, maxWait))
	defer cancel()
	sizes := &answerSet[uint64]{}
	if size, err := c.collectLogSizes(quorumCtx, pageRequest{}, sizes, c.pool.getAgreementCount); err == nil || quorumCtx.Err() == nil {
		return size, err
	}
	return c.collectLogSizes(ctx, pageRequest{}, sizes, func() int { return 1 })
}

// limitWait returns maxWait, or half of the time until the deadline of ctx if that is shorter.
func limitWait(ctx context.Context, maxWait time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(maxWait, time.Until(deadline)/2)
	}
	return maxWait
}
