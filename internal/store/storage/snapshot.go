package storage

import (
	"fmt"
	"maps"

	"github.com/pilgrim-cloud/declog/signing"
)

// SaveSnapshot makes all derived data durable, then atomically makes parts the ledger state that
// Open returns. height and logSize must be the result of an earlier Finalize or SkipTo. A snapshot
// older than the saved one is ignored. The caller must never modify parts.
func (s *Store) SaveSnapshot(height, logSize uint64, parts [][]byte) error {
	return s.runWrite(func() error {
		s.snapshotMutex.Lock()
		defer s.snapshotMutex.Unlock()
		return s.runSticky(func() error {
			if height < s.snapshots.current.Height {
				return nil
			}
			if err := s.writeSnapshot(height, logSize, parts); err != nil {
				return fmt.Errorf("save snapshot at height %d: %w", height, err)
			}
			return nil
		})
	})
}

// reclaimSpace saves the latest snapshot again if the hot window cannot wait for the next one.
// One manifest ends or trims a partition, and the following one lets removeEvicted delete its files.
func (s *Store) reclaimSpace() error {
	if !s.snapshotMutex.TryLock() { // The next call of Flush repeats the check.
		return nil
	}
	defer s.snapshotMutex.Unlock()
	return s.runSticky(func() error {
		s.measureDiskSpace()
		for count := 0; count < 2 && s.isReclaimDue(); count++ {
			current := s.snapshots.current
			if err := s.writeSnapshot(current.Height, current.LogSize, s.snapshots.currentParts); err != nil {
				return fmt.Errorf("save the snapshot at height %d again: %w", current.Height, err)
			}
		}
		return nil
	})
}

// isReclaimDue requires s.snapshotMutex.
func (s *Store) isReclaimDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := &s.window
	if len(s.snapshots.currentParts) == 0 {
		return false
	}
	needsSpace := s.exceedsReclaimThreshold() || s.getFileBytes() > s.diskLimitBytes
	return s.isRotationOverdue() || needsSpace && (w.RemovedBytes < w.getTrimmedBytes() || s.isTrimDue() && w.precedesScan(s.snapshots.current))
}

func (s *Store) writeSnapshot(height, logSize uint64, parts [][]byte) error {
	// The manifest is captured first, so the syncs cover everything that it claims.
	captured, err := s.captureManifest(height, logSize)
	if err != nil {
		return err
	}
	if err := s.syncDerived(); err != nil {
		return err
	}
	previous := s.snapshots.current
	if err := s.snapshots.writeSnapshot(captured, parts); err != nil {
		return err
	}
	if err := s.removeEvicted(previous); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.blocks, func(_ signing.Digest, block storedBlock) bool { return block.height <= height })
	maps.DeleteFunc(s.frontiers, func(size uint64, _ [][]byte) bool { return size < logSize })
	return nil
}

func (s *Store) captureManifest(height, logSize uint64) (*manifest, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frontier, isKnown := s.frontiers[logSize]
	if !isKnown || height > s.height {
		return nil, fmt.Errorf("store never had log size %d at that height; it is at height %d and log size %d",
			logSize, s.height, s.tree.End())
	}
	logEnd := s.log.getEnd()
	captured := &manifest{
		Generation:        s.snapshots.nextGeneration,
		Height:            height,
		LogSize:           logSize,
		Frontier:          frontier,
		ScanStart:         s.castVotes.findFirstAddress(s.rationaleQueue.findFirstAddress(logEnd)),
		LogEnd:            logEnd,
		StoredBytes:       s.storedBytes,
		Safety:            s.safety,
		Dissents:          s.dissents.encodeDissents(),
		EntryGaps:         s.entryGaps.cloneBelow(logSize),
		BlockGaps:         s.blockGaps.cloneBelow(height + 1),
		IndexIncarnation:  s.indexIncarnation,
		UnindexedSegments: s.unindexedSegments,
	}
	for _, block := range s.blocks {
		if block.height > height {
			captured.ScanStart = min(captured.ScanStart, block.address)
		}
	}
	if height > s.snapshots.current.Height || s.isRotationOverdue() {
		s.rotatePartition()
	}
	s.advanceWindow(captured)
	captured.SegmentTails = s.log.listTails(s.window.getFirstSegment())
	s.putKey(keyGeneration, makeGenerationDigest(s.indexIncarnation), encodeNumber(^captured.Generation))
	return captured, nil
}

func (s *Store) syncDerived() error {
	if err := s.syncLog(); err != nil {
		return err
	}
	if err := s.flushDerived(1); err != nil {
		return err
	}
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	for i := range s.tables {
		if err := s.tables[i].sync(); err != nil {
			return fmt.Errorf("sync table %s: %w", tableNames[i], err)
		}
	}
	return nil
}
