package client

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// The budget is in tokens.
const (
	retryTokens = 2
	// duplicateTokens is the cost of uploading a bundle that an ingress has already received, and may be sending to all validators.
	duplicateTokens = 4 * retryTokens
	// A stored submission earns more than one retry, so a backlog drains at a rate that grows by half in each round trip.
	storedTokens = 3
	// Time alone refills the budget up to initialTokens, with one retry in each refillInterval.
	initialTokens, maxTokens = 64 * retryTokens, 1024 * retryTokens
	refillInterval           = time.Second
)

// retryBudget bounds the requests that a client's submissions add to their first ones. Without it, the retries of a
// backlog grow with the backlog, and leave no capacity to work it off.
//
// Invariant: a retry waits only while fewer than retryTokens remain. The newest waiter goes first, because under
// lasting overload the oldest are about to time out.
type retryBudget struct {
	mutex      sync.Mutex
	tokenCount int
	refilledAt time.Time
	// waiters holds a channel per waiting retry, oldest first.
	waiters  list.List
	hasTimer bool
}

func newRetryBudget() *retryBudget {
	return &retryBudget{tokenCount: initialTokens, refilledAt: time.Now()}
}

// waitForRetry returns once it has spent retryTokens, or ctx has ended.
func (b *retryBudget) waitForRetry(ctx context.Context) {
	granted := make(chan struct{})
	b.mutex.Lock()
	waiter := b.waiters.PushBack(granted)
	b.grantRetries()
	b.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.waiters.Remove(waiter)
	}
}

// spendTokens reports whether the budget had count tokens.
func (b *retryBudget) spendTokens(count int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.grantRetries(); b.tokenCount < count {
		return false
	}
	b.tokenCount -= count
	return true
}

func (b *retryBudget) recordStorage() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokenCount = min(b.tokenCount+storedTokens, maxTokens)
	b.grantRetries()
}

// grantRetries refills the budget and restores its invariant. The caller holds the mutex.
func (b *retryBudget) grantRetries() {
	intervalCount := time.Since(b.refilledAt) / refillInterval
	b.refilledAt = b.refilledAt.Add(intervalCount * refillInterval)
	b.tokenCount = max(b.tokenCount, min(b.tokenCount+int(intervalCount)*retryTokens, initialTokens))
	for ; b.waiters.Len() > 0 && b.tokenCount >= retryTokens; b.tokenCount -= retryTokens {
		close(b.waiters.Remove(b.waiters.Back()).(chan struct{}))
	}
	if b.waiters.Len() > 0 && !b.hasTimer {
		b.hasTimer = true
		time.AfterFunc(time.Until(b.refilledAt.Add(refillInterval)), func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.hasTimer = false
			b.grantRetries()
		})
	}
}
