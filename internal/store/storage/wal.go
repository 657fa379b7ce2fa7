package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxSpareBytes bounds the capacity of the append buffer that is kept for reuse.
	maxSpareBytes = 8 << 20
	// preallocationBytes is the step in which blocks are reserved ahead of the appends, which shortens
	// fdatasync (journal/decisions/storage.md). Each restart and each partition leaves up to one step unused,
	// so a hot window holds at least preallocationsPerWindow steps.
	preallocationBytes      = 4 << 20
	preallocationsPerWindow = 512
	minPreallocationBytes   = 64 << 10
	// One read covers at most maxCombinedBytes. Copying maxSkippedBytes between two records costs as much as a system call.
	maxCombinedBytes = 64 << 10
	maxSkippedBytes  = 4 << 10
)

// chunk is a run of records within one segment that is not yet durable.
type chunk struct {
	start address
	data  []byte
	// tail is the last record in data.
	tail location
}

// writeAheadLog appends records to numbered segment files.
//
// Invariants:
//
//  1. Addresses ascend, and no record or chunk spans two segments.
//  2. Every record below getDurableEnd is synced. Every other is in sealed or current, so each can be read from its append on.
//  3. No durable record is modified, and no segment of an earlier process is continued, because its tail may be torn.
//  4. A chunk is synced before the next is written, and a segment's directory entry before its first chunk. A crash thus damages only the last chunk.
//  5. A sync succeeds only if the file at the segment's path has the chunk and its predecessor.
//
// States:
//
//	State of a record  Read from         Next state
//	buffered           current           sealed, at the next sync or the end of its segment
//	sealed             sealed            durable, when a sync returns nil. After an error, the log must be closed
//	durable            its segment file  deleted with its segment, once the hot window has evicted it
type writeAheadLog struct {
	directory          directory
	files              *fileCache
	marker             recordMarker
	segmentBytes       int64
	preallocationBytes int64
	observeSync        func(time.Duration)
	usesSpare          bool
	spare              spareSegment
	// filledEnd is the address at which the zeros of the latest file end.
	filledEnd atomic.Uint64

	mutex       sync.Mutex // guards the next four fields; never held during I/O
	current     chunk
	sealed      []chunk // queued for sync or being written, in address order
	spareBuffer []byte
	tails       segmentTails

	// The caller of sync serializes access to these.
	file           vfs.File
	fileSegment    uint32
	allocatedBytes int64
	// fileTail is the last durable record in file, if its length is not 0.
	fileTail location
}

// getEnd returns the address of the next record.
func (w *writeAheadLog) getEnd() address {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.current.start + address(len(w.current.data))
}

// getDurableEnd returns the address of the first record that is not yet durable.
func (w *writeAheadLog) getDurableEnd() address {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.sealed) > 0 {
		return w.sealed[0].start
	}
	return w.current.start
}

// GetUnsyncedBytes returns the size of the records that are only in memory. It does not block.
func (s *Store) GetUnsyncedBytes() (size uint64) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	for _, pending := range s.log.sealed {
		size += uint64(len(pending.data))
	}
	return size + uint64(len(s.log.current.data))
}

// appendRecord buffers a record whose payload appendPayload appends to its argument.
func (w *writeAheadLog) appendRecord(kind recordKind, appendPayload func([]byte) []byte) location {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	end, filledEnd := w.current.start+address(len(w.current.data)), address(w.filledEnd.Load())
	if end.getOffset() >= w.segmentBytes || end.getSegment() == filledEnd.getSegment() && end > filledEnd && w.hasSpare() {
		w.endSegment()
	}
	offset := len(w.current.data)
	w.current.data = appendPayload(append(w.current.data, make([]byte, recordHeaderBytes)...))
	start, encoded := w.current.start+address(offset), w.current.data[offset:]
	w.marker.sealRecord(encoded, start, kind)
	w.current.tail = location{start, uint32(len(encoded))}
	w.tails.addRecord(w.current.tail)
	return w.current.tail
}

// startSegment directs later appends to a new segment, and returns its number.
func (w *writeAheadLog) startSegment() uint32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endSegment()
	return w.current.start.getSegment()
}

func (w *writeAheadLog) endSegment() {
	w.sealChunk()
	w.current.start = makeAddress(w.current.start.getSegment()+1, 0)
}

func (w *writeAheadLog) sealChunk() {
	if len(w.current.data) == 0 {
		return
	}
	w.sealed = append(w.sealed, w.current)
	w.current, w.spareBuffer = chunk{start: w.current.start + address(len(w.current.data)), data: w.spareBuffer}, nil
}

// sync makes all buffered records durable. Calls must not overlap, or follow a failed call.
func (w *writeAheadLog) sync() error {
	w.mutex.Lock()
	w.sealChunk()
	chunks := w.sealed
	w.mutex.Unlock()
	if len(chunks) == 0 {
		return nil
	}
	if w.observeSync != nil {
		defer func(startedAt time.Time) { w.observeSync(time.Since(startedAt)) }(time.Now())
	}
	for _, pending := range chunks {
		if err := w.writeChunk(pending); err != nil {
			return fmt.Errorf("write log segment %d: %w", pending.start.getSegment(), err)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if cap(chunks[0].data) <= maxSpareBytes {
		w.spareBuffer = chunks[0].data[:0]
	}
	w.sealed = slices.Delete(w.sealed, 0, len(chunks))
	return nil
}

func (w *writeAheadLog) writeChunk(pending chunk) error {
	if w.file == nil || w.fileSegment != pending.start.getSegment() {
		if err := w.createSegment(pending.start.getSegment()); err != nil {
			return err
		}
	}
	// The write would extend a truncated file again.
	if w.fileTail.length > 0 {
		if err := w.checkTail(w.fileTail); err != nil {
			return err
		}
	}
	if end := pending.start.getOffset() + int64(len(pending.data)); end > w.allocatedBytes {
		// Each start ends a segment early, so the step grows with the segment.
		stepBytes := min(max(end, minPreallocationBytes), w.preallocationBytes)
		target := max(end, min(end+stepBytes, w.segmentBytes))
		err := w.file.Preallocate(w.allocatedBytes, target-w.allocatedBytes)
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		w.allocatedBytes = target
	}
	// Unlike WriteAt, vfs.File.Write may modify its argument, which readers share.
	if _, err := w.file.WriteAt(pending.data, pending.start.getOffset()); err != nil {
		return err
	}
	w.spare.owedBytes.Add(2 * int64(len(pending.data))) // The segments thus double up to their full size.
	err := w.file.SyncData()
	if err != nil {
		// Linux marks the pages clean after a failed sync, so the next Open would read records that
		// are not on disk and its own sync would succeed. Erase them from the page cache.
		_, _ = w.file.WriteAt(make([]byte, len(pending.data)), pending.start.getOffset())
		return err
	}
	w.fileTail = pending.tail
	return w.checkTail(pending.tail)
}

func (w *writeAheadLog) createSegment(segment uint32) error {
	if err := w.close(); err != nil {
		return err
	}
	file, filledBytes, err := w.createFile(formatFileNumber(uint64(segment)))
	if err != nil {
		return err
	}
	w.file, w.fileSegment, w.allocatedBytes, w.fileTail = file, segment, filledBytes, location{}
	w.filledEnd.Store(uint64(makeAddress(segment, int(filledBytes))))
	return w.directory.sync()
}

// readPayload returns the verified payload of the record at target, which must have the given kind.
func (w *writeAheadLog) readPayload(target location, kind recordKind) ([]byte, error) {
	data := make([]byte, target.length)
	if !w.copyBuffered(data, target.address) {
		id := fileID{w.directory.path, uint64(target.address.getSegment())}
		if err := w.files.readAt(id, data, target.address.getOffset()); err != nil {
			return nil, err
		}
	}
	decoded, isValid := w.marker.decodeRecord(data, target.address)
	if !isValid || decoded.kind != kind {
		return nil, fmt.Errorf("%w: record in log segment %d at offset %d",
			ErrCorrupt, target.address.getSegment(), target.address.getOffset())
	}
	return decoded.payload, nil
}

var readBuffers = sync.Pool{New: func() any { return new([maxCombinedBytes]byte) }}

// readPayloads reads records that lie close together with one system call. Its result is nil for each record that is
// large, not yet durable or unreadable, and for a zero location; the caller passes those to readPayload.
func (w *writeAheadLog) readPayloads(targets []location, kind recordKind) [][]byte {
	durableEnd := w.getDurableEnd()
	order, totalBytes := make([]int, 0, len(targets)), 0
	for position, target := range targets {
		if target.length > 0 && target.length <= maxCombinedBytes && target.address < durableEnd {
			order, totalBytes = append(order, position), totalBytes+int(target.length)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(targets[a].address, targets[b].address) })
	buffer := readBuffers.Get().(*[maxCombinedBytes]byte)
	defer readBuffers.Put(buffer)
	payloads, joined := make([][]byte, len(targets)), make([]byte, 0, totalBytes)
	for len(order) > 0 {
		start, end, count := targets[order[0]].address, targets[order[0]].getEnd(), 1
		for ; count < len(order); count++ {
			next := targets[order[count]]
			if next.address > end+maxSkippedBytes || next.getEnd() > start+maxCombinedBytes {
				break
			}
			end = max(end, next.getEnd())
		}
		if w.files.readAt(fileID{w.directory.path, uint64(start.getSegment())}, buffer[:end-start], start.getOffset()) == nil {
			for _, position := range order[:count] {
				target := targets[position]
				if decoded, isValid := w.marker.decodeRecord(buffer[target.address-start:target.getEnd()-start], target.address); isValid && decoded.kind == kind {
					joined = append(joined, decoded.payload...)
					payloads[position] = slices.Clip(joined[len(joined)-len(decoded.payload):])
				}
			}
		}
		order = order[count:]
	}
	return payloads
}

// copyBuffered fills data from address start and reports true if that address is not yet durable.
func (w *writeAheadLog) copyBuffered(data []byte, start address) bool {
	copyFromChunk := func(source chunk) bool {
		isInside := start >= source.start && start < source.start+address(len(source.data))
		if isInside {
			copy(data, source.data[start-source.start:])
		}
		return isInside
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return copyFromChunk(w.current) || slices.ContainsFunc(w.sealed, copyFromChunk)
}

// scanSegment visits the valid and readable records from start to the end of its segment; see scanRecords.
func (w *writeAheadLog) scanSegment(start address, visit func(record)) (damagedCount, tornBytes int, hasReadFault bool, err error) {
	data, hasReadFault, err := w.directory.readIntactPages(formatFileNumber(uint64(start.getSegment())), start.getOffset())
	damagedCount, tornBytes = w.marker.scanRecords(data, start, visit)
	return damagedCount, tornBytes, hasReadFault, err
}

func (w *writeAheadLog) close() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}
