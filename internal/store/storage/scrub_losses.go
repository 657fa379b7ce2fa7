package storage

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/transparency-dev/merkle/compact"
)

// This file finds the loss of whole files, or of their ends, within a few calls of Scrub.
// Reading every record takes hours for a large hot window.

// sweepSlotCount slots are read at once. It divides slotsPerFile.
const sweepSlotCount = 1 << 12

// lossDetector is guarded by Store.scrubMutex.
type lossDetector struct {
	nextSegment uint32
	// slotEnds has the end of each table at the last call of scrubSlotFiles.
	slotEnds [tableCount]uint64
}

// scrubSegments checks the tails of the next segments in a cycle.
//
// A segment that was lost before this Store first checked it becomes gaps. Any later loss fails the store, because its
// user remembers shards, rationales and blocks as durable. The next Store then finds the loss as one of the first kind.
func (s *Store) scrubSegments() error {
	tails, durableEnd := s.log.listTails(s.getFirstSegment()), s.log.getDurableEnd()
	first, _ := tails.findSegment(s.losses.nextSegment)
	if s.losses.nextSegment = 0; first+scrubTailCount < len(tails) {
		s.losses.nextSegment = tails[first+scrubTailCount].Address.getSegment()
	}
	var lostSegments []uint32
	var readErr error
	for _, tail := range tails[first:min(first+scrubTailCount, len(tails))] {
		segment := tail.Address.getSegment()
		if tail.Address >= durableEnd { // Its sync checks it.
			break
		}
		switch err := s.log.checkTail(location{tail.Address, tail.Length}); {
		case err == nil:
			s.log.updateTail(segment, true)
		case segment < s.getFirstSegment(): // It has been evicted meanwhile.
		case !errors.Is(err, ErrCorrupt):
			readErr = err
		case tail.isVerified:
			return s.runSticky(func() error { return fmt.Errorf("log segment %d is lost: %w", segment, err) })
		default:
			s.logger.Error("a log segment is lost and its records await repair", "segment", segment, "error", err)
			lostSegments = append(lostSegments, segment)
		}
	}
	if len(lostSegments) == 0 {
		return readErr
	}
	if err := errors.Join(s.sweepSlots(entryTable, lostSegments), s.sweepSlots(blockTable, lostSegments)); err != nil {
		return err
	}
	s.mutex.Lock()
	s.lostSegmentCount += len(lostSegments)
	s.mutex.Unlock()
	for _, segment := range lostSegments {
		s.log.updateTail(segment, false)
	}
	return readErr
}

func (s *Store) getFirstSegment() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.window.getFirstSegment()
}

// CountLostSegments returns the number of lost log segments that Scrub has found since Open. Their entries and blocks are
// gaps, but the caller must verify its shards. It does not block.
func (s *Store) CountLostSegments() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lostSegmentCount
}

// HasCheckedSegments reports whether Scrub has checked each log segment since Open. It does not block.
func (s *Store) HasCheckedSegments() bool {
	return !slices.ContainsFunc(s.log.listTails(s.getFirstSegment()), func(tail segmentTail) bool { return !tail.isVerified })
}

// scrubSlotFiles reads the first and the last slot of each file, and sweeps a table in which one is lost or a read has had a fault.
// It also reads the slot that was last at the previous call, because later writes extend a truncated file again.
func (s *Store) scrubSlotFiles() error {
	for id := range tableCount {
		first, end := s.getRequiredSlots(id)
		var numbers []uint64
		if previousEnd := s.losses.slotEnds[id]; previousEnd > first {
			numbers = append(numbers, previousEnd-1)
		}
		for number := first; number < end; number = getNextMultiple(number, slotsPerFile) {
			numbers = append(numbers, number, min(getNextMultiple(number, slotsPerFile), end)-1)
		}
		hasLoss := slices.ContainsFunc(numbers, func(number uint64) bool { return s.isSlotLost(id, number) })
		if fileNumber := s.tables[id].unreadableFile.Swap(nil); fileNumber != nil {
			s.flushMutex.Lock()
			err := s.runSticky(func() error { return s.tables[id].replaceUnreadableFile(*fileNumber) })
			if s.flushMutex.Unlock(); err != nil {
				return err
			}
			hasLoss = true
		}
		if hasLoss {
			s.logger.Error("slots are lost and await repair", "table", tableNames[id])
			if err := s.sweepSlots(id, nil); err != nil {
				return err
			}
		}
		s.losses.slotEnds[id] = end
	}
	return nil
}

func getNextMultiple(number, divisor uint64) uint64 { return (number/divisor + 1) * divisor }

func getLeafSlot(index uint64) uint64 { return getNodeSlot(compact.NewNodeID(0, index)) }

// getRequiredSlots returns the range of slots that must be valid outside the gaps.
func (s *Store) getRequiredSlots(id tableID) (first, end uint64) {
	height, logSize := s.getProgress()
	switch id {
	case blockTable:
		return max(s.GetLowWatermark().Height, 1), height + 1
	case nodeTable:
		return getLeafSlot(s.GetFirstRequiredIndex()), getLeafSlot(logSize)
	default:
		return s.GetFirstRequiredIndex(), logSize
	}
}

// locateRepair returns the gaps and the value in them whose repair rewrites a slot. s.mutex guards the gaps.
func (s *Store) locateRepair(id tableID, number uint64) (gaps *gapSet, value uint64) {
	switch id {
	case blockTable:
		return &s.blockGaps, number
	case nodeTable:
		return &s.entryGaps, uint64(sort.Search(int(number), func(index int) bool { return getLeafSlot(uint64(index)+1) > number }))
	default:
		return &s.entryGaps, number
	}
}

// isSlotLost reports whether a slot outside the gaps is invalid.
func (s *Store) isSlotLost(id tableID, number uint64) bool {
	gaps, value := s.locateRepair(id, number)
	s.mutex.Lock()
	isKnown := gaps.containsValue(value)
	s.mutex.Unlock()
	if isKnown {
		return false
	}
	_, err := s.readSlot(id, number)
	return isDataLoss(err)
}

// sweepSlots adds a gap for each required slot that is invalid, or that locates a record in lostSegments, which is sorted.
func (s *Store) sweepSlots(id tableID, lostSegments []uint32) error {
	isLost := func(slot []byte) bool {
		if slot == nil || id == nodeTable {
			return slot == nil
		}
		_, isFound := slices.BinarySearch(lostSegments, decodeLocation(slot).address.getSegment())
		return isFound
	}
	for first, end := s.getRequiredSlots(id); first < end; first = getNextMultiple(first, sweepSlotCount) {
		batchEnd := min(getNextMultiple(first, sweepSlotCount), end)
		slots, err := s.readSlots(id, first, batchEnd)
		if err != nil && !isDataLoss(err) {
			return fmt.Errorf("read table %s: %w", tableNames[id], err)
		}
		for number := first; number < batchEnd; number++ {
			if isLost(slots.getValue(number)) {
				gaps, value := s.locateRepair(id, number)
				s.mutex.Lock()
				gaps.addRange(value, value+1)
				s.mutex.Unlock()
			}
		}
	}
	return nil
}
