package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// scrubTailCount segments are checked per call of Scrub. The default hot window has twice as many.
const scrubTailCount = 1024

// segmentTail locates the last record of a log segment. If the file at the segment's path has that record's header and
// length, it has not been deleted, truncated or replaced with other content. A descriptor shows none of that.
type segmentTail struct {
	Address address `json:"address"`
	// Length is 0 for a segment that a release before protocol version 5 has closed. Address is then that of its first record.
	Length uint32 `json:"length"`
	// isVerified is set once this Store has found or written the record.
	isVerified bool
}

// segmentTails has one element per log segment, in ascending order.
type segmentTails []segmentTail

func (t segmentTails) findSegment(segment uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(t, segment, func(tail segmentTail, segment uint32) int { return cmp.Compare(tail.Address.getSegment(), segment) })
}

// addRecord makes added the tail of its segment, unless a later record is known.
func (t *segmentTails) addRecord(added location) {
	tail := segmentTail{added.address, added.length, true}
	if index, isFound := t.findSegment(added.address.getSegment()); !isFound {
		*t = slices.Insert(*t, index, tail)
	} else if (*t)[index].Address <= added.address {
		(*t)[index] = tail
	}
}

// listTails forgets the segments below firstSegment, which are evicted, and returns the tails of the others.
func (w *writeAheadLog) listTails(firstSegment uint32) segmentTails {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index, _ := w.tails.findSegment(firstSegment)
	w.tails = w.tails[index:]
	return slices.Clone(w.tails)
}

// loadTails takes the tails from base. If an earlier release has written base, it expects the segments that exist.
func (w *writeAheadLog) loadTails(base *manifest) error {
	if w.tails = slices.Clone(base.SegmentTails); len(w.tails) > 0 {
		return nil
	}
	numbers, err := w.directory.listFilesBelow(uint64(base.ScanStart.getSegment()))
	for _, number := range numbers {
		w.tails = append(w.tails, segmentTail{Address: makeAddress(uint32(number), 0)})
	}
	return err
}

// checkTail opens a segment by its path, and returns an error unless the file has the durable record at tail.
func (w *writeAheadLog) checkTail(tail location) error {
	path := w.directory.getPath(formatFileNumber(uint64(tail.address.getSegment())))
	file, err := w.directory.fs.Open(path)
	if err != nil {
		return markCorrupt(err)
	}
	defer file.Close()
	var header [recordHeaderBytes]byte
	info, err := file.Stat()
	if err == nil {
		_, err = file.ReadAt(header[:], tail.address.getOffset())
	}
	if err != nil {
		return markCorrupt(fmt.Errorf("read %s at offset %d: %w", path, tail.address.getOffset(), err))
	}
	hasLength := tail.length == 0 || binary.BigEndian.Uint32(header[lengthOffset:]) == tail.length
	if !bytes.HasPrefix(header[:], w.marker[:]) || !hasLength || info.Size() < tail.getEnd().getOffset() {
		return fmt.Errorf("%w: %s lacks the record at offset %d", ErrCorrupt, path, tail.address.getOffset())
	}
	return nil
}

// updateTail sets isVerified for an intact segment, and forgets a lost one.
func (w *writeAheadLog) updateTail(segment uint32, isIntact bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index, isFound := w.tails.findSegment(segment); isFound && isIntact {
		w.tails[index].isVerified = true
	} else if isFound {
		w.tails = slices.Delete(w.tails, index, index+1)
	}
}
