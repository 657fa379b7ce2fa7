package storage

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/transparency-dev/merkle/compact"

	"github.com/pilgrim-cloud/declog/signing"
)

var (
	// ErrNotFound means that the store never had the data, or that the data lies in a known gap.
	ErrNotFound = errors.New("not found in storage")
	// ErrArchived is the ErrNotFound of data below the low watermark or GetFirstRequiredIndex.
	ErrArchived = fmt.Errorf("%w: it is in the archive", ErrNotFound)
	// ErrCorrupt means that stored data is damaged or lost. For entries, tree nodes and blocks the
	// store has registered a gap; a shard or rationale is repaired by appending it again.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrClosed is returned by blocking methods after Close.
	ErrClosed = errors.New("storage is closed")
)

// maxBufferedKeys bounds the key buffer between snapshots. It exceeds the keys of one snapshot interval.
const maxBufferedKeys = 1 << 17

// storedBlock describes a block above the latest snapshot.
type storedBlock struct {
	height uint64
	location
}

// Store is one validator's data directory. All methods are safe for concurrent use. The Append
// methods, Finalize, SkipTo and the gap getters never wait for the disk; all others may.
//
// Invariants:
//
//  1. An append is durable once a Sync that began after it has succeeded. Close discards the appends since the last Sync.
//  2. tables and index are derived from log. A buffered slot or key is written only after the sync of its record, so it names no record that a crash can lose.
//  3. failure keeps the first write error, or the loss of a log segment. A failed sync is never repeated, because it could then succeed without the data being on disk.
//
// States:
//
//	State   Condition       Blocking reads    Sync and Flush    Next state
//	open    failure == nil  run               run               failed, at a write error; closed
//	failed  failure != nil  run               return failure    closed
//	closed  isClosed        return ErrClosed  return ErrClosed  none; Open returns a new Store
type Store struct {
	logger    *slog.Logger
	lock      io.Closer
	files     *fileCache
	log       *writeAheadLog
	tables    [tableCount]slotTable
	index     Index
	snapshots *snapshotDirectory
	keyCipher cipher.Block
	hotBytes  uint64
	root      directory
	// rootNames holds the results of resolveName in root.
	rootNames map[string]string

	redactions      atomic.Pointer[Redactions]
	savedRedactions *Redactions // guarded by flushMutex
	losses          lossDetector

	// The mutexes are listed in locking order.
	closeMutex    sync.RWMutex // read-locked by every blocking method
	isClosed      bool
	scrubMutex    sync.Mutex // guards losses
	snapshotMutex sync.Mutex // guards snapshots and the next seven fields
	flushMutex    sync.Mutex // serializes writes of derived data
	syncMutex     sync.Mutex // serializes writes of the log

	indexIncarnation                           uint64
	removedPartitionCount, removedSegmentCount uint32
	rootFiles                                  []startupFile
	scrubbedFileIndex                          int
	hasCheckedReserve, hasReportedLowSpace     bool

	mutex               sync.Mutex // guards the fields below; never held during I/O
	failure             error
	height              uint64
	tree                *compact.Range
	snapshotEnd         Position            // the history that the latest snapshot covers
	frontiers           map[uint64][][]byte // by log size, for each size since the latest snapshot
	blocks              map[signing.Digest]storedBlock
	safety              []byte // the latest encoded pb.SafetyState; nil if there is none
	dissents            dissentSet
	keys                keyBuffer
	recentRecords       recentRecords
	appendedRoots       []signing.Digest // nil before the first TakeAppendedShardRoots
	keyScratch          indexKey
	entryGaps           gapSet
	blockGaps           gapSet
	unindexedSegments   uint32 // the index may lack the shards and rationales of segments below this
	lostSegmentCount    int
	storedBytes         uint64
	diskLimitBytes      uint64 // the size of the files above which the disk has too little free space
	window              window
	sizeSamples         []sizeSample
	archived            Position
	irreplaceableHeight uint64
	evictionLimit       *Position // nil before the first SetEvictionLimit
	isEvictionSuspended bool
	isDiskNearlyFull    bool
	awaitsBucket        bool
	rationaleQueue      rationaleQueue
	castVotes           rationaleQueue
}

// runRead runs a blocking operation unless the store is closed, and delays Close until it returns.
func runRead[T any](s *Store, operation func() (T, error)) (T, error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		var zero T
		return zero, ErrClosed
	}
	return operation()
}

// runWrite is runRead for an operation without a result.
func (s *Store) runWrite(operation func() error) error {
	_, err := runRead(s, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// runSticky runs write unless an earlier one has failed, and returns the first failure.
func (s *Store) runSticky(write func() error) error {
	s.mutex.Lock()
	err := s.failure
	s.mutex.Unlock()
	if err == nil {
		err = write()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordFailure(err)
	return s.failure
}

// recordFailure keeps err if it is the first failure. The caller holds s.mutex.
func (s *Store) recordFailure(err error) {
	if s.failure == nil {
		s.failure = err
	}
}

// Sync makes all earlier appends durable with one fdatasync, unless they cross a segment boundary.
// After an error from Sync, Flush or SaveSnapshot, the caller must close and reopen the store.
func (s *Store) Sync() error { return s.runWrite(s.syncLog) }

func (s *Store) syncLog() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return s.runSticky(func() error {
		s.mutex.Lock()
		var slotBytes [tableCount]int
		for i := range s.tables {
			slotBytes[i] = s.tables[i].buffer.queuedBytes
		}
		keyCount := s.keys.countQueued()
		s.mutex.Unlock()
		if err := s.log.sync(); err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for i := range s.tables {
			s.tables[i].buffer.writableBytes = slotBytes[i]
		}
		s.keys.writableCount = keyCount
		return nil
	})
}

// Flush writes the slots of all synced records without fsync. Their keys wait for the next snapshot unless they are many.
// It also deletes archived history if the files approach the size of the hot window, and prepares the next log segment.
func (s *Store) Flush() error {
	return s.runWrite(func() error {
		if err := s.flushDerived(maxBufferedKeys); err != nil {
			return err
		}
		if err := s.reclaimSpace(); err != nil {
			return err
		}
		return s.runSticky(s.log.fillSpare)
	})
}

// flushDerived writes the writable slots, and the writable keys if there are at least minKeyCount.
func (s *Store) flushDerived(minKeyCount int) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	return s.runSticky(func() error {
		for i := range s.tables {
			if err := s.flushSlots(&s.tables[i]); err != nil {
				return err
			}
		}
		return errors.Join(s.flushKeys(minKeyCount), s.saveRedactions())
	})
}

// writeBuffered syncs the log and then flushes.
func (s *Store) writeBuffered() error {
	if err := s.syncLog(); err != nil {
		return err
	}
	return s.flushDerived(maxBufferedKeys)
}

// GetStoredBytes returns the bytes ever written to the log, the slots and the index pairs, without
// snapshots and Pebble's overhead. It does not block.
func (s *Store) GetStoredBytes() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.storedBytes
}

// Close waits for blocking calls and releases the directory. It discards appends since the last Sync.
func (s *Store) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	s.files.close()
	err := s.log.close()
	if s.index != nil {
		err = errors.Join(err, s.index.close())
	}
	return errors.Join(err, s.lock.Close())
}
