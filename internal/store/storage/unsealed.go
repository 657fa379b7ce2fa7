package storage

import "sort"

// samplesPerWindow bounds the samples of a full hot window. The default one has a sample per 256 KiB.
const samplesPerWindow = 1 << 18

// sizeSample is the store's byte count when the block at height was finalized.
type sizeSample struct{ height, storedBytes uint64 }

// recordSize follows the finalization of a block, and keeps one sample below the low watermark. The caller holds s.mutex.
func (s *Store) recordSize() {
	if count := len(s.sizeSamples); count == 0 || s.storedBytes-s.sizeSamples[count-1].storedBytes > s.hotBytes/samplesPerWindow {
		s.sizeSamples = append(s.sizeSamples, sizeSample{s.height, s.storedBytes})
	}
	s.sizeSamples = s.sizeSamples[max(s.countSealedSamples()-1, 0):]
}

func (s *Store) countSealedSamples() int {
	return sort.Search(len(s.sizeSamples), func(index int) bool { return s.sizeSamples[index].height >= s.window.LowWatermark.Height })
}

// getUnsealedBytes returns WindowUsage.UnsealedBytes. The caller holds s.mutex.
func (s *Store) getUnsealedBytes(pinnedBytes uint64) uint64 {
	count := s.countSealedSamples()
	if count == 0 { // The unsealed blocks begin before the start of this Store.
		return pinnedBytes
	}
	keyBytes := (s.archived.Index - min(s.archived.Index, s.window.LowWatermark.Index)) * derivedBytesPerEntry
	return min(s.storedBytes-s.sizeSamples[count-1].storedBytes+keyBytes, pinnedBytes)
}
