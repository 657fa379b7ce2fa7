package transport

import (
	"context"
	"sync"
	"sync/atomic"
)

// priority selects a flusher, so that a message waits only for the writes of its own priority.
type priority int

const (
	// priorityRound is that of proposals, certificates, ballots and votes.
	priorityRound priority = iota
	priorityOrdering
	priorityBulk
	priorityCount
)

// flusher writes the queued frames of many connections on one goroutine, in the order in which they were scheduled.
// Sending to all peers thus costs one wake-up. It is safe for concurrent use.
//
// Invariants:
//
//  1. No write blocks, so a peer that does not read delays no other. See connection.flush.
//  2. A connection is in scheduled at most once, which bounds that queue.
type flusher struct {
	priority priority
	wakeup   chan struct{}
	// isRunning is true while the goroutine takes connections, and false while it sleeps or waits for a core.
	isRunning atomic.Bool

	mutex     sync.Mutex
	scheduled []*connection
}

func newFlusher(priority priority) *flusher {
	return &flusher{priority: priority, wakeup: make(chan struct{}, 1)}
}

// scheduleConnections makes the goroutine flush connections.
func (f *flusher) scheduleConnections(connections ...*connection) {
	f.mutex.Lock()
	for _, c := range connections {
		if !c.isScheduled[f.priority] {
			c.isScheduled[f.priority], f.scheduled = true, append(f.scheduled, c)
		}
	}
	f.mutex.Unlock()
	notify(f.wakeup)
}

// flushNext reports whether a connection was scheduled.
func (f *flusher) flushNext() bool {
	f.mutex.Lock()
	if len(f.scheduled) == 0 {
		f.mutex.Unlock()
		return false
	}
	c := f.scheduled[0]
	c.isScheduled[f.priority], f.scheduled[0], f.scheduled = false, nil, f.scheduled[1:]
	f.mutex.Unlock()
	c.flush()
	return true
}

// flushUntilRunning writes on the caller's goroutine until the flusher's has a core. If no core is idle, the runtime
// would start that only when the caller blocks.
func (f *flusher) flushUntilRunning() {
	for !f.isRunning.Load() && f.flushNext() {
	}
}

func (f *flusher) run(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { notify(f.wakeup) })()
	for ctx.Err() == nil {
		<-f.wakeup
		f.isRunning.Store(true)
		for f.flushNext() {
		}
		f.isRunning.Store(false)
	}
}
