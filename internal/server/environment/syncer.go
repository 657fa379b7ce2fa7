package environment

import (
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// Syncer groups all requests for durability into consecutive fsyncs of the store.
type Syncer struct {
	environment *Environment
	// startedCount and completedCount number the syncs. They differ while one is running, and after a failure.
	startedCount, completedCount uint64
	callbacks                    []func()
	isFlushing                   bool
}

// NewSyncer returns a Syncer for the store of environment.
func NewSyncer(environment *Environment) *Syncer { return &Syncer{environment: environment} }

// IsSynced reports whether the sync with syncNumber has completed.
func (s *Syncer) IsSynced(syncNumber uint64) bool { return syncNumber <= s.completedCount }

// GetNextSyncNumber returns the number of the sync that makes the appends so far durable.
func (s *Syncer) GetNextSyncNumber() uint64 { return s.startedCount + 1 }

// RunAfterSync runs callback once all earlier appends are durable. After a failure it never runs.
func (s *Syncer) RunAfterSync(callback func()) {
	s.callbacks = append(s.callbacks, callback)
	s.startSync()
}

func (s *Syncer) startSync() {
	if s.startedCount != s.completedCount || len(s.callbacks) == 0 {
		return
	}
	s.startedCount++
	callbacks := s.callbacks
	s.callbacks = nil
	s.environment.RunWrite(runloop.PoolOrdering, "sync the write-ahead log", s.environment.Store.Sync, func() {
		s.completedCount++
		for _, callback := range callbacks {
			callback()
		}
		s.startSync()
	})
}

// FlushDerivedData writes buffered entries, tree nodes and index keys, which need no fsync.
func (s *Syncer) FlushDerivedData() {
	if !s.isFlushing {
		s.isFlushing = true
		s.environment.RunWrite(runloop.PoolDisk, "write entries", s.environment.Store.Flush, func() { s.isFlushing = false })
	}
}
