package storage

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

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

// GetUnfinalizedBlocks returns the intact blocks at height, unless that is finalized, and the next height
// with an unfinalized block, or math.MaxUint64.
func (s *Store) GetUnfinalizedBlocks(height uint64) (blocks []*pb.Block, nextHeight uint64, err error) {
	var targets []location
	nextHeight = math.MaxUint64
	s.mutex.Lock()
	for _, stored := range s.blocks {
		switch {
		case stored.height <= s.height:
		case stored.height == height:
			targets = append(targets, stored.location)
		case stored.height > height:
			nextHeight = min(nextHeight, stored.height)
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(targets, func(a, b location) int { return cmp.Compare(a.address, b.address) })
	for _, target := range targets {
		var block *pb.Block
		payload, err := runRead(s, func() ([]byte, error) { return s.log.readPayload(target, kindBlock) })
		if err == nil {
			_, block, err = decodeBlock(payload)
		}
		if err == nil {
			blocks = append(blocks, block)
		} else if !isDataLoss(err) {
			return nil, 0, err
		}
	}
	return blocks, nextHeight, nil
}
