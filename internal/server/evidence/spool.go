package evidence

import (
	"container/list"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

// SpoolFile is a temporary file that is never synced. Close frees its space, and may overlap ReadAt.
type SpoolFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// spool keeps the packed bundles that wait long for their decision on disk. A restarted validator pulls them again.
//
// Invariants:
//
//  1. Only the oldest bundles beyond maxResidentBytes are written, so quick judges cause no I/O.
//  2. A bundle leaves memory only after its write has succeeded. So a full or faulty disk lowers CountFreeSlots,
//     and loses nothing.
//  3. Segments are only appended to, one job at a time, and closed with their last bundle.
//     The open ones take at most capacityBytes, and the batch that fills the last.
type spool struct {
	memoryBytes, maxResidentBytes, capacityBytes uint64
	// candidates lists the records whose contents were recycled and whose packed bundles are in memory, oldest first.
	candidates    list.List
	residentBytes uint64
	// freeHeapBytes is the argument of the latest call of followHeap.
	freeHeapBytes int64
	// meanPackedBytes is a moving average over the candidates.
	meanPackedBytes uint64

	// segments holds the open ones. current is nil, or the one that the next job appends to.
	segments  map[*spoolSegment]struct{}
	current   *spoolSegment
	fileBytes uint64
	isWriting bool
	// buffer belongs to the job that writes. It is nil while no segment is open.
	buffer []byte
	// retryAt is the end of the pause after a failed write or read.
	retryAt time.Duration
	// unreadableCount counts the bundles whose read has failed. The next failure from nextWarningAt on is logged.
	unreadableCount int
	nextWarningAt   time.Duration
}

type spoolSegment struct {
	file SpoolFile
	size int64
	// useCount counts its bundles, and 1 while it is spool.current.
	useCount int
}

type spoolExtent struct {
	segment *spoolSegment
	offset  int64
	size    int
	// salt stays in memory, because the manifest digest does not cover it.
	salt []byte
}

func (e spoolExtent) readBytes() ([]byte, error) {
	data := make([]byte, e.size)
	if _, err := e.segment.file.ReadAt(data, e.offset); err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of the spool: %w", e.size, e.offset, err)
	}
	return data, nil
}

func newSpool(memoryBytes uint64) *spool {
	return &spool{
		maxResidentBytes: memoryBytes / residentMemoryDivisor, capacityBytes: spoolMemoryFactor * memoryBytes,
		memoryBytes: memoryBytes, segments: map[*spoolSegment]struct{}{},
	}
}

// followHeap lets the candidates take the spare part of the heap, because a write costs more than their collection.
// freeHeapBytes changes only with a garbage collection, so an equal value does not cover later bundles.
func (p *spool) followHeap(freeHeapBytes int64) {
	if freeHeapBytes == p.freeHeapBytes {
		return
	}
	spareBytes := max(int64(p.residentBytes)+freeHeapBytes-int64(p.memoryBytes/spareHeapDivisor), 0)
	p.freeHeapBytes = freeHeapBytes
	minBytes, maxBytes := p.memoryBytes/residentMemoryDivisor, p.memoryBytes/maxResidentDivisor
	p.maxResidentBytes = min(max(uint64(spareBytes), minBytes), maxBytes)
}

func (p *spool) addCandidate(r *record) {
	if held := r.held; held.resident != nil && r.spoolElement == nil {
		r.spoolElement, p.residentBytes = p.candidates.PushBack(r), p.residentBytes+held.resident.heldBytes
		p.meanPackedBytes += uint64(held.packedSize)/spoolSampleCount - p.meanPackedBytes/spoolSampleCount
	}
}

func (p *spool) removeCandidate(r *record) {
	if r.spoolElement != nil {
		p.candidates.Remove(r.spoolElement)
		r.spoolElement, p.residentBytes = nil, p.residentBytes-r.held.resident.heldBytes
	}
}

func (p *spool) releaseExtent(extent spoolExtent) { extent.segment.useCount-- }

// reportUnreadableBundle pauses the writes, so that a fetched bundle is read before the disk can lose it again.
// It logs at most once per spoolRetryDelay, because a faulty disk loses all bundles at once.
func (s *Service) reportUnreadableBundle(attemptID signing.Digest, err error) {
	p, now := s.spool, s.config.Scheduler.GetElapsed()
	p.retryAt = now + spoolRetryDelay
	if p.unreadableCount++; now >= p.nextWarningAt {
		p.nextWarningAt = now + spoolRetryDelay
		s.config.Logger.Warn("pending evidence is unreadable in the spool, and is fetched from peers again",
			"attempt", attemptID, "total_count", p.unreadableCount, "error", err)
	}
}

// getFreeSpoolBytes returns 0 while writes fail.
func (s *Service) getFreeSpoolBytes() uint64 {
	p := s.spool
	if s.config.CreateSpoolFile == nil || s.config.Scheduler.GetElapsed() < p.retryAt {
		return 0
	}
	return p.capacityBytes - min(p.fileBytes, p.capacityBytes)
}

// CountFreeSlots returns the number of further bundles for which the memory and the spool have room.
// It is negative if the heap is too large.
func (s *Service) CountFreeSlots() int {
	if s.config.GetFreeMemoryBytes == nil {
		return math.MaxInt32
	}
	heapBytes := s.config.GetFreeMemoryBytes()
	totalBytes := heapBytes + int64(s.getFreeSpoolBytes())
	return int(min(heapBytes/pendingAttemptBytes, totalBytes/int64(pendingAttemptBytes+s.spool.meanPackedBytes)))
}

// maintainSpool closes the segments without bundles, and starts a write if too many bundles are in memory.
func (s *Service) maintainSpool() {
	p := s.spool
	if p.isWriting {
		return
	}
	needsWrite := p.residentBytes > p.maxResidentBytes
	if last := p.current; last != nil &&
		(uint64(last.size) >= p.capacityBytes/spoolSegmentCount || !needsWrite && last.useCount == 1) {
		last.useCount, p.current = last.useCount-1, nil
	}
	if len(p.segments) == 0 {
		p.buffer = nil
	}
	var unused []*spoolSegment
	for segment := range p.segments {
		if segment.useCount == 0 {
			unused, p.fileBytes = append(unused, segment), p.fileBytes-uint64(segment.size)
			delete(p.segments, segment)
		}
	}
	if len(unused) > 0 {
		s.config.Scheduler.RunJob(runloop.PoolDisk, func() { closeSegments(unused) }, func() {})
	}
	if needsWrite && s.getFreeSpoolBytes() > 0 {
		s.writeCandidates()
	}
}

func closeSegments(segments []*spoolSegment) {
	for _, segment := range segments {
		_ = segment.file.Close() // Nothing needs its bytes.
	}
}

// spoolWrite is one bundle of a job.
type spoolWrite struct {
	record   *record
	verified *verifiedBundle
	extent   spoolExtent
}

// writeCandidates moves the oldest candidates to the spool.
func (s *Service) writeCandidates() {
	p := s.spool
	var writes []spoolWrite
	var batchBytes uint64
	for element := p.candidates.Front(); element != nil && batchBytes < maxSpoolBatchBytes &&
		batchBytes < p.residentBytes-p.maxResidentBytes; element = element.Next() {
		r := element.Value.(*record)
		writes = append(writes, spoolWrite{record: r, verified: r.held.resident})
		batchBytes += r.held.resident.heldBytes
	}
	segment, segmentBytes := p.current, p.capacityBytes/spoolSegmentCount+batchBytes
	var endOffset int64
	var err error
	p.isWriting = true
	s.config.Scheduler.RunJob(runloop.PoolDisk, func() {
		if segment == nil {
			var file SpoolFile
			if file, err = s.config.CreateSpoolFile(segmentBytes); err != nil {
				return
			}
			segment = &spoolSegment{file: file, useCount: 1}
		}
		endOffset, err = p.appendBundles(segment, writes)
	}, func() {
		if p.isWriting, p.current = false, segment; segment != nil {
			p.segments[segment] = struct{}{}
			p.fileBytes, segment.size = p.fileBytes+uint64(endOffset-segment.size), endOffset
		}
		if err != nil {
			p.retryAt = s.config.Scheduler.GetElapsed() + spoolRetryDelay
			s.config.Logger.Warn("pending evidence stays in memory, which limits the pending proposals", "error", err)
			return
		}
		for _, write := range writes {
			if r := write.record; !r.isRemoved && r.held.resident == write.verified {
				s.dropPackedBundle(r)
				r.held.setLocation(nil, write.extent)
				segment.useCount++
			}
		}
		s.maintainSpool()
	})
}

// appendBundles sets the extents of writes, and returns the new size of segment. It runs outside the loop.
func (p *spool) appendBundles(segment *spoolSegment, writes []spoolWrite) (endOffset int64, err error) {
	endOffset, p.buffer = segment.size, p.buffer[:0]
	writeBytes := func(data []byte) {
		if err != nil || len(data) == 0 {
			return
		}
		if _, err = segment.file.WriteAt(data, endOffset); err != nil {
			err = fmt.Errorf("write %d bytes at offset %d of the spool: %w", len(data), endOffset, err)
		} else {
			endOffset += int64(len(data))
		}
	}
	for index := range writes {
		verified := writes[index].verified
		size := verified.packed.getSize()
		if len(p.buffer)+size > maxSpoolWriteBytes {
			writeBytes(p.buffer)
			p.buffer = p.buffer[:0]
		}
		offset := endOffset + int64(len(p.buffer))
		writes[index].extent = spoolExtent{segment: segment, offset: offset, size: size, salt: verified.salt}
		if size > maxSpoolWriteBytes {
			writeBytes(verified.getPackedBytes())
		} else {
			p.buffer = verified.packed.appendEncoding(p.buffer)
		}
	}
	writeBytes(p.buffer)
	return endOffset, err
}
