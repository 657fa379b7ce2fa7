package audit

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// batchSize typical bundles fit in one response.
	batchSize = 64
	// batchDelay is the time for which a batch waits for further entries.
	batchDelay = 20 * time.Millisecond
	// readsPerBatch is the part of the parallelism that one batch takes.
	readsPerBatch   = 4
	maxBatchTimeout = 10 * time.Second
	// batchRetryDelay follows a failed batch, so that a slow link or validators of an earlier release do not delay each entry.
	batchRetryDelay = 30 * time.Second
)

// GetBatchTimeout returns the timeout of a batch's requests, given that of a single read.
func GetBatchTimeout(timeout time.Duration) time.Duration { return min(timeout/4, maxBatchTimeout) }

// Batcher reads a value for each entry in batches, and singly for the entries that those leave out.
// Every error is thus that of a single read. It is safe for concurrent use.
type Batcher[T any] struct {
	ctx context.Context
	// readBatch may be nil. It returns an error, or a value or nil for each decision.
	readBatch               func(context.Context, []*verify.Decision) ([]*T, error)
	readSingle              func(context.Context, *verify.Decision) (*T, error)
	batchSlots, singleSlots chan struct{}

	mutex sync.Mutex
	// open is nil, or the batch that accepts further entries.
	open *batch[T]
	// lastAdmitted is closed once all entries so far have a value or have begun their single reads.
	lastAdmitted chan struct{}
	retryAt      time.Time
}

type batch[T any] struct {
	decisions []*verify.Decision
	// full is closed at batchSize decisions, and done once values is set.
	full, done chan struct{}
	values     []*T
}

func newBatcher[T any](
	ctx context.Context, parallelism int,
	readBatch func(context.Context, []*verify.Decision) ([]*T, error), readSingle func(context.Context, *verify.Decision) (*T, error),
) *Batcher[T] {
	b := &Batcher[T]{
		ctx: ctx, readBatch: readBatch, readSingle: readSingle, lastAdmitted: make(chan struct{}),
		batchSlots: make(chan struct{}, max(parallelism/readsPerBatch, 1)), singleSlots: make(chan struct{}, parallelism),
	}
	close(b.lastAdmitted)
	return b
}

// GetWindowSize returns the number of unfinished entries that keeps all batches in flight.
func (b *Batcher[T]) GetWindowSize() int {
	if b.readBatch == nil {
		return cap(b.singleSlots)
	}
	return 2 * cap(b.batchSlots) * batchSize
}

// AddDecision takes entries in ascending order, and does not block. The caller must call each getResult once, in a goroutine of its own.
// Single reads begin in the order of the entries, so that the first error never waits for the timeouts of later entries.
func (b *Batcher[T]) AddDecision(decision *verify.Decision) (getResult func() (*T, error)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	getValue, previous, admitted := b.addToBatch(decision), b.lastAdmitted, make(chan struct{})
	b.lastAdmitted = admitted
	return func() (*T, error) {
		value := getValue()
		if <-previous; value != nil {
			close(admitted)
			return value, nil
		}
		b.singleSlots <- struct{}{}
		defer func() { <-b.singleSlots }()
		close(admitted)
		return b.readSingle(b.ctx, decision)
	}
}

func (b *Batcher[T]) addToBatch(decision *verify.Decision) (getValue func() *T) {
	if b.readBatch == nil {
		return func() *T { return nil }
	}
	if b.open == nil {
		b.open = &batch[T]{full: make(chan struct{}), done: make(chan struct{}), values: make([]*T, batchSize)}
		go b.runBatch(b.open)
	}
	current, position := b.open, len(b.open.decisions)
	if current.decisions = append(current.decisions, decision); len(current.decisions) == batchSize {
		b.open = nil
		close(current.full)
	}
	return func() *T {
		<-current.done
		return current.values[position]
	}
}

func (b *Batcher[T]) runBatch(current *batch[T]) {
	defer close(current.done)
	select {
	case <-current.full:
	case <-time.After(batchDelay):
	}
	b.batchSlots <- struct{}{}
	defer func() { <-b.batchSlots }()
	b.mutex.Lock()
	if b.open == current {
		b.open = nil
	}
	isSuspended := time.Now().Before(b.retryAt)
	if b.mutex.Unlock(); isSuspended {
		return
	}
	values, err := b.readBatch(b.ctx, current.decisions)
	if err == nil {
		copy(current.values, values)
		return
	}
	slog.Debug("a batch failed; reading single entries", "first_index", current.decisions[0].Index, "error", err)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.retryAt = time.Now().Add(batchRetryDelay)
}
