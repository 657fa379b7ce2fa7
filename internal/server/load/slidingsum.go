package load

import (
	"sort"
	"time"
)

const (
	// sumResolution and maxSumAge bound the samples of a slidingSum.
	sumResolution, maxSumAge = 5 * time.Millisecond, 2 * smoothingFactor * maxBaseDelay
)

// slidingSum sums the amounts that were added within any duration up to maxSumAge.
//
// Invariant: samples is oldest first, and its times are at least sumResolution apart, so its length is bounded.
type slidingSum struct {
	samples []sumSample
	total   int
}

type sumSample struct {
	at time.Duration
	// earlierTotal is the sum of the amounts that were added before at.
	earlierTotal int
}

func (s *slidingSum) addAmount(amount int, now time.Duration) {
	if len(s.samples) == 0 || now-s.samples[len(s.samples)-1].at >= sumResolution {
		s.samples = append(s.samples[s.findFirst(now-maxSumAge):], sumSample{now, s.total})
	}
	s.total += amount
}

func (s *slidingSum) sumSince(start time.Duration) int {
	if index := s.findFirst(start); index < len(s.samples) {
		return s.total - s.samples[index].earlierTotal
	}
	return 0
}

func (s *slidingSum) findFirst(start time.Duration) int {
	return sort.Search(len(s.samples), func(index int) bool { return s.samples[index].at >= start })
}
