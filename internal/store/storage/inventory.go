package storage

import "math"

// inventorySlotCount bounds the slots that one call of SkipMissingBlocks reads.
const inventorySlotCount = 4096

// IsReindexing reports whether GetShard and GetRationale may return ErrNotFound for a stored record. It does not block.
func (s *Store) IsReindexing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unindexedSegments > s.window.getFirstSegment()
}

// SkipMissingBlocks returns a height of at least firstHeight such that the store has no block between the two.
func (s *Store) SkipMissingBlocks(firstHeight uint64) (uint64, error) {
	return runRead(s, func() (uint64, error) {
		fileEnd := (firstHeight/slotsPerFile + 1) * slotsPerFile
		end := min(firstHeight+inventorySlotCount, fileEnd)
		slots, err := s.readSlots(blockTable, firstHeight, end)
		if err != nil && !isDataLoss(err) {
			return firstHeight, err
		}
		for height := firstHeight; height < end; height++ {
			if slots.getValue(height) != nil {
				return height, nil
			}
		}
		if end < fileEnd {
			return end, nil
		}
		return s.skipMissingBlockFiles(end)
	})
}

// skipMissingBlockFiles takes the first height of a file of the block table.
func (s *Store) skipMissingBlockFiles(firstHeight uint64) (uint64, error) {
	table := &s.tables[blockTable]
	s.mutex.Lock()
	height := s.height + 1
	for _, run := range table.buffer.listOverlapping(firstHeight*table.getSlotBytes(), math.MaxUint64) {
		height = min(height, run.offset/table.getSlotBytes())
	}
	s.mutex.Unlock()
	numbers, err := table.directory.listFilesBelow(math.MaxUint64)
	for _, number := range numbers {
		if number*slotsPerFile >= firstHeight {
			height = min(height, number*slotsPerFile)
		}
	}
	return max(height, firstHeight), err
}
