package replica

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// syncer groups all requests for durability into consecutive fsyncs of the store.
type syncer struct {
	*Replica
	// startedCount and completedCount number the syncs. They differ while one is running, and after a failure.
	startedCount, completedCount uint64
	callbacks                    []func()
	isFlushing                   bool
}

// getNextSyncNumber returns the number of the sync that makes the appends so far durable.
func (s *syncer) getNextSyncNumber() uint64 { return s.startedCount + 1 }

// runAfterSync runs callback once all earlier appends are durable. After a failure it never runs.
func (s *syncer) runAfterSync(callback func()) {
	s.callbacks = append(s.callbacks, callback)
	s.startSync()
}

func (s *syncer) startSync() {
	if s.startedCount != s.completedCount || len(s.callbacks) == 0 {
		return
	}
	s.startedCount++
	callbacks := s.callbacks
	s.callbacks = nil
	s.runWrite(runloop.PoolOrdering, "sync the write-ahead log", s.config.Store.Sync, func() {
		s.completedCount++
		for _, callback := range callbacks {
			callback()
		}
		s.startSync()
	})
}

// flushDerivedData writes buffered entries, tree nodes and index keys, which need no fsync.
func (s *syncer) flushDerivedData() {
	if !s.isFlushing {
		s.isFlushing = true
		s.runWrite(runloop.PoolDisk, "write entries", s.config.Store.Flush, func() { s.isFlushing = false })
	}
}

// runWrite runs write outside the loop, then done. If write fails, it stops the replica instead.
func (r *Replica) runWrite(pool runloop.Pool, operation string, write func() error, done func()) {
	var err error
	r.config.Scheduler.RunJob(pool, func() { err = write() }, func() {
		if err != nil {
			r.replaceView(nil)
			r.config.Fail(fmt.Errorf("%s: %w", operation, err))
			return
		}
		done()
	})
}
