package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxMissingSegments is the number of consecutive absent segments that ends the scan. Listing the
// directory instead would take time proportional to the hot window.
const maxMissingSegments = 16

// logRecovery accumulates the result of scanning the log's tail.
type logRecovery struct {
	store        *Store
	base         *manifest
	blockIDs     []signing.Digest
	damagedCount int
}

// recoverLog scans the log from base.ScanStart and starts a new segment.
func (s *Store) recoverLog(base *manifest) (*Recovered, error) {
	if err := s.log.loadTails(base); err != nil {
		return nil, err
	}
	recovery := &logRecovery{store: s, base: base}
	nextSegment, err := recovery.scanSegments()
	if err != nil {
		return nil, err
	}
	s.log.current.start = makeAddress(nextSegment, 0)
	s.appendBytes(kindStart, nil, nil) // Fails while the disk is full.
	if err := s.writeBuffered(); err != nil {
		return nil, err
	}
	// A block that was fetched again after damage follows its descendants in the log.
	slices.SortStableFunc(recovery.blockIDs, func(a, b signing.Digest) int { return cmp.Compare(s.blocks[a].height, s.blocks[b].height) })
	recovered := &Recovered{BlockIDs: recovery.blockIDs, DamagedRecords: recovery.damagedCount}
	if s.safety != nil {
		recovered.Safety = &pb.SafetyState{}
		if err := signing.Unmarshal(s.safety, recovered.Safety); err != nil {
			return nil, fmt.Errorf("decode safety state: %w", err)
		}
	}
	return recovered, nil
}

// scanSegments returns the number for the next segment. It reuses trailing segments that hold no
// data, so that repeated attempts on a full disk do not lengthen the log.
func (r *logRecovery) scanSegments() (nextSegment uint32, err error) {
	if r.base.LogEnd > 0 {
		nextSegment = r.base.LogEnd.getSegment() + 1
	}
	start := r.base.ScanStart
	if r.base.Generation == 0 { // No manifest says which segments were evicted.
		numbers, err := r.store.log.directory.listFilesBelow(math.MaxUint32)
		if err != nil {
			return 0, err
		} else if len(numbers) > 0 {
			start, nextSegment = makeAddress(uint32(numbers[0]), 0), uint32(numbers[0])
		}
	}
	for missingCount := 0; missingCount < maxMissingSegments; start = makeAddress(start.getSegment()+1, 0) {
		hasData, err := r.scanSegment(start)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			if start.getSegment() >= nextSegment {
				missingCount++
			}
		case err != nil:
			return 0, fmt.Errorf("recover log segment %d: %w", start.getSegment(), err)
		case hasData:
			if missingCount > 0 {
				r.store.logger.Error("log segments are missing", "count", missingCount, "before_segment", start.getSegment())
			}
			r.damagedCount += missingCount
			nextSegment, missingCount = max(nextSegment, start.getSegment()+1), 0
		}
	}
	return nextSegment, nil
}

func (r *logRecovery) scanSegment(start address) (hasData bool, err error) {
	s := r.store
	damagedCount, tornBytes, hasReadFault, err := s.log.scanSegment(start, func(scanned record) {
		if hasData = hasData || scanned.kind != kindStart; hasData {
			s.log.tails.addRecord(scanned.location)
		}
		r.applyRecord(scanned)
	})
	if err != nil {
		return false, err
	}
	if hasReadFault {
		s.logger.Error("skipped the unreadable parts of a log segment", "segment", start.getSegment())
		r.damagedCount++
	}
	if r.damagedCount += damagedCount; damagedCount > 0 {
		s.logger.Error("skipped damaged log records", "segment", start.getSegment(), "count", damagedCount)
	}
	if tornBytes > 0 {
		s.logger.Warn("log segment has a torn or damaged tail", "segment", start.getSegment(), "bytes", tornBytes)
	}
	if !hasData {
		return hasReadFault, nil // The fault may be transient, so the segment must not be overwritten.
	}
	// After a process crash, the records may exist only in the page cache.
	if err := s.log.directory.updateFile(formatFileNumber(uint64(start.getSegment())), vfs.File.SyncData); err != nil {
		return false, err
	}
	return true, s.writeBuffered()
}

func (r *logRecovery) applyRecord(scanned record) {
	isAfterManifest := scanned.address >= r.base.LogEnd
	if isAfterManifest {
		r.store.storedBytes += uint64(scanned.length)
	}
	switch scanned.kind {
	case kindSafety:
		if isAfterManifest {
			r.store.safety = bytes.Clone(scanned.payload)
		}
	case kindDissent:
		if isAfterManifest && r.store.dissents.addEncoded(scanned.payload) != nil {
			r.damagedCount++
		}
	case kindBlock:
		r.applyBlock(scanned)
	case kindQueuedRationale, kindDequeuedRationales:
		r.store.rationaleQueue.applyRecord(scanned.kind, scanned.address, bytes.Clone(scanned.payload))
	case kindCastVotes:
		r.store.castVotes.applyRecord(scanned.kind, scanned.address, bytes.Clone(scanned.payload))
	default:
		r.store.indexRecord(scanned)
	}
}

func (r *logRecovery) applyBlock(scanned record) {
	id, block, err := decodeBlock(scanned.payload)
	if err != nil {
		r.damagedCount++
		return
	}
	stored := r.store.blocks
	if _, isDuplicate := stored[id]; isDuplicate || block.GetHeader().GetHeight() <= r.base.Height {
		return
	}
	stored[id] = storedBlock{block.GetHeader().GetHeight(), scanned.location}
	r.blockIDs = append(r.blockIDs, id)
}

// GetRecoveredBlock reads a block of Recovered.BlockIDs. It must precede the first AppendBlock and SaveSnapshot.
func (s *Store) GetRecoveredBlock(id signing.Digest) (*pb.Block, error) {
	return runRead(s, func() (*pb.Block, error) {
		s.mutex.Lock()
		stored, isStored := s.blocks[id]
		s.mutex.Unlock()
		if !isStored {
			return nil, fmt.Errorf("%w: block %s", ErrNotFound, id)
		}
		payload, err := s.log.readPayload(stored.location, kindBlock)
		if err != nil {
			return nil, fmt.Errorf("read block %d: %w", stored.height, err)
		}
		_, block, err := decodeBlock(payload)
		return block, err
	})
}
