package storage

import (
	"math"
	"slices"
)

// maxGapCount bounds a gapSet. Beyond it, neighbouring gaps merge, which only causes extra repair.
const maxGapCount = 1024

// Gap is the range [First, End) of entry indexes or block heights that is missing or corrupt.
type Gap struct{ First, End uint64 }

// gapSet is a sorted list of non-empty gaps that neither overlap nor touch.
type gapSet []Gap

// findGap returns the position of the first gap whose End exceeds value.
func (g gapSet) findGap(value uint64) int {
	position, _ := slices.BinarySearchFunc(g, value, func(gap Gap, value uint64) int {
		if gap.End > value {
			return 1
		}
		return -1
	})
	return position
}

func (g gapSet) containsValue(value uint64) bool {
	position := g.findGap(value)
	return position < len(g) && g[position].First <= value
}

func (g *gapSet) addRange(first, end uint64) {
	if first >= end {
		return
	}
	low := g.findGap(max(first, 1) - 1)
	high := low
	for ; high < len(*g) && (*g)[high].First <= end; high++ {
		first, end = min(first, (*g)[high].First), max(end, (*g)[high].End)
	}
	*g = slices.Replace(*g, low, high, Gap{first, end})
	if len(*g) > maxGapCount {
		low = min(low, len(*g)-2)
		*g = slices.Replace(*g, low, low+2, Gap{(*g)[low].First, (*g)[low+1].End})
	}
}

func (g *gapSet) removeRange(first, end uint64) {
	if first >= end {
		return
	}
	low := g.findGap(first)
	high := low
	var remainders []Gap
	for ; high < len(*g) && (*g)[high].First < end; high++ {
		if gap := (*g)[high]; gap.First < first {
			remainders = append(remainders, Gap{gap.First, first})
		}
		if gap := (*g)[high]; gap.End > end {
			remainders = append(remainders, Gap{end, gap.End})
		}
	}
	*g = slices.Replace(*g, low, high, remainders...)
}

// cloneBelow returns a copy that holds only the values below end.
func (g gapSet) cloneBelow(end uint64) gapSet {
	clone := slices.Clone(g)
	clone.removeRange(end, math.MaxUint64)
	return clone
}

// GetEntryGap returns the highest range of entries above the low watermark that needs RepairEntries. It does not block.
func (s *Store) GetEntryGap() (Gap, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entryGaps.removeRange(0, s.window.LowWatermark.Index); len(s.entryGaps) == 0 {
		return Gap{}, false
	}
	return s.entryGaps[len(s.entryGaps)-1], true
}

// GetBlockGap returns the highest range of heights above the low watermark that needs RepairBlocks. It does not block.
func (s *Store) GetBlockGap() (Gap, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.blockGaps.removeRange(0, s.window.LowWatermark.Height); len(s.blockGaps) == 0 {
		return Gap{}, false
	}
	return s.blockGaps[len(s.blockGaps)-1], true
}
