package load

import "time"

// A size that has changed by a quarter is broadcast after minPinnedInterval, and any other after maxPinnedInterval.
const minPinnedInterval, maxPinnedInterval = time.Second, 2 * time.Minute

// PinnedSizes holds the latest pinned_kib of each validator's pb.LoadReport. They travel outside the ballots,
// because a validator that has stopped following the log needs them to resume.
type PinnedSizes struct {
	self       int
	sizesKib   []uint32
	receivedAt []time.Duration
}

// NewPinnedSizes returns the empty PinnedSizes of validator self.
func NewPinnedSizes(self, validatorCount int) *PinnedSizes {
	return &PinnedSizes{
		self:       self,
		sizesKib:   make([]uint32, validatorCount),
		receivedAt: make([]time.Duration, validatorCount),
	}
}

// RecordSize replaces the size of validator.
func (s *PinnedSizes) RecordSize(validator int, sizeKib uint32, now time.Duration) {
	s.sizesKib[validator], s.receivedAt[validator] = sizeKib, now
}

// UpdateOwn discards expired sizes. If the validator must broadcast its own, it records that and returns true.
func (s *PinnedSizes) UpdateOwn(sizeKib uint32, now time.Duration) (isDue bool) {
	for validator, receivedAt := range s.receivedAt {
		if now-receivedAt > 2*maxPinnedInterval {
			s.sizesKib[validator] = 0
		}
	}
	age := now - s.receivedAt[s.self]
	if isDue = age >= maxPinnedInterval ||
		age >= minPinnedInterval && differsByQuarter(s.sizesKib[s.self], sizeKib); isDue {
		s.RecordSize(s.self, sizeKib, now)
	}
	return isDue
}

// CountAbove returns the number of working validators that keep more than byteCount in a hot window with room to spare.
func (s *PinnedSizes) CountAbove(byteCount uint64) (count int) {
	for _, sizeKib := range s.sizesKib {
		if uint64(sizeKib)<<10 > byteCount {
			count++
		}
	}
	return count
}
