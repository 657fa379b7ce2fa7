package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
)

// diskQueue runs one disk operation at a time, and lets a caller whose context has ended abandon a stalled one.
// Later operations still wait for it, so an abandoned write never replaces a later one. The zero value is ready for use.
type diskQueue struct {
	running atomic.Pointer[diskOperation]
}

type diskOperation struct {
	startedAt time.Time
	done      chan struct{}
}

// runOperation returns the error of operation, or that of ctx. In the latter case, operation may still run.
func (q *diskQueue) runOperation(ctx context.Context, operation func() error) error {
	own := &diskOperation{startedAt: time.Now(), done: make(chan struct{})}
	for ; !q.running.CompareAndSwap(nil, own); own.startedAt = time.Now() {
		if earlier := q.running.Load(); earlier != nil && !earlier.waitUntilDone(ctx, replica.StalledSafetyFileTime) {
			return ctx.Err()
		}
	}
	var err error
	go func() {
		err = operation()
		q.running.Store(nil)
		close(own.done)
	}()
	if !own.waitUntilDone(ctx, replica.StalledSafetyFileTime) {
		return ctx.Err()
	}
	return err
}

// waitUntilDone returns false once ctx has ended and the operation has run for timeout.
func (o *diskOperation) waitUntilDone(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-o.done:
		return true
	case <-ctx.Done():
	}
	select {
	case <-o.done:
		return true
	case <-time.After(timeout - time.Since(o.startedAt)):
		return false
	}
}

// checkProgress returns an error while an operation is stalled.
func (q *diskQueue) checkProgress() error {
	if running := q.running.Load(); running != nil && time.Since(running.startedAt) >= replica.StalledSafetyFileTime {
		return fmt.Errorf("a disk operation has not ended after %v", time.Since(running.startedAt).Round(time.Second))
	}
	return nil
}
