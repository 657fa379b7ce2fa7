package api

import (
	"context"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
)

// readConfirmer lets concurrent reads share one replica.ConfirmRead, so the loop's queue has at most one callback for
// all readers. That one may therefore overtake the bulk work.
//
// Invariant: a read joins only a confirmation that has not begun. An earlier one could precede a revocation.
type readConfirmer struct {
	mutex sync.Mutex
	// queued is nil unless its callback waits for the loop.
	queued *readConfirmation
}

type readConfirmation struct {
	done      chan struct{}
	freshness replica.Freshness
}

// confirmRead returns the result of confirm, which runs on the loop after this call has begun.
// It returns replica.FreshnessUnknown if ctx ends or the backend stops first.
func (b *Backend) confirmRead(ctx context.Context, confirm func(done func(replica.Freshness))) replica.Freshness {
	confirmation, isNew := b.confirmer.joinQueued()
	if isNew {
		b.PostUrgent(func() {
			b.confirmer.closeQueued()
			confirm(func(freshness replica.Freshness) {
				confirmation.freshness = freshness
				close(confirmation.done)
			})
		})
	}
	select {
	case <-confirmation.done:
		return confirmation.freshness
	case <-b.Stopped:
	case <-ctx.Done():
	}
	return replica.FreshnessUnknown
}

func (c *readConfirmer) joinQueued() (confirmation *readConfirmation, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isNew = c.queued == nil; isNew {
		c.queued = &readConfirmation{done: make(chan struct{})}
	}
	return c.queued, isNew
}

func (c *readConfirmer) closeQueued() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = nil
}
