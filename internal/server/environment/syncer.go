package environment

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
)

const (
	// stalledSyncTime is the duration of a sync beyond which the disk counts as stalled.
	stalledSyncTime = 5 * time.Second
	// maxStalledBytes bounds the appends that wait in memory for a stalled disk, in addition to the largest bundle.
	maxStalledBytes = 32 << 20
)

// Syncer groups all requests for durability into consecutive fsyncs of the store.
type Syncer struct {
	environment *Environment
	// startedCount and completedCount number the syncs. They differ while one is running, and after a failure.
	startedCount, completedCount uint64
	callbacks                    []func()
	isFlushing                   bool
	// startedAt is the start of the latest sync.
	startedAt time.Duration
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

// RunAfterSharedSync is RunAfterSync, but first waits for sharedSyncDelay, in which another caller's fsync usually covers the appends.
func (s *Syncer) RunAfterSharedSync(callback func()) {
	const sharedSyncDelay = 100 * time.Millisecond
	syncNumber := s.GetNextSyncNumber()
	s.environment.Scheduler.RunAfter(sharedSyncDelay, func() {
		if s.IsSynced(syncNumber) {
			callback()
		} else {
			s.RunAfterSync(callback)
		}
	})
}

func (s *Syncer) startSync() {
	if s.startedCount != s.completedCount || len(s.callbacks) == 0 {
		return
	}
	s.startedCount, s.startedAt = s.startedCount+1, s.environment.GetElapsed()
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

// CheckProgress returns an error while the disk is stalled.
func (s *Syncer) CheckProgress() error {
	if duration := s.environment.GetElapsed() - s.startedAt; s.startedCount != s.completedCount && duration > stalledSyncTime {
		return fmt.Errorf("a sync of the disk has not ended after %v", duration.Round(time.Second))
	}
	return nil
}

// LimitUnsyncedBytes stops the replica if too many appends wait for a stalled disk. None of them was acknowledged.
func (s *Syncer) LimitUnsyncedBytes() {
	limit := maxStalledBytes + s.environment.Log.Parameters.GetMaxBundleBytes()
	if size, err := s.environment.Store.GetUnsyncedBytes(), s.CheckProgress(); err != nil && size > limit {
		s.environment.Fail(fmt.Errorf("%w, and %d bytes await it; the limit is %d", err, size, limit))
	}
}

// FlushDerivedData writes buffered entries, tree nodes and index keys, which need no fsync.
func (s *Syncer) FlushDerivedData() {
	if !s.isFlushing {
		s.isFlushing = true
		s.environment.RunWrite(runloop.PoolDisk, "write entries", s.environment.Store.Flush, func() { s.isFlushing = false })
	}
}
