package latency

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// usualLifetime is the duration of a slowdown after which it counts as usual.
const usualLifetime = 6 * time.Hour

type sample struct{ at, duration time.Duration }

// window bounds the samples of a series.
type window struct {
	minCount, maxCount int
	// minSpacing keeps a burst of operations from replacing all samples.
	minSpacing, maxAge time.Duration
}

// series holds the recent durations of one operation, and their long-term median.
type series struct {
	window
	// samples is oldest first. The last newCount have not contributed to usual.
	samples  []sample
	newCount int
	// usual is 0 until the series has had minCount samples. confirmedAt is the time of its last update.
	usual, confirmedAt time.Duration
}

func (s *series) addSample(now, duration time.Duration) {
	if count := len(s.samples); count > 0 && now-s.samples[count-1].at < s.minSpacing {
		return
	}
	s.samples = append(slices.Delete(s.samples, 0, len(s.samples)/s.maxCount), sample{now, duration})
	if s.newCount++; s.newCount >= s.minCount {
		s.newCount = 0
		s.updateUsual(now, max(getMedian(sortDurations(s.samples[len(s.samples)-s.minCount:])), time.Microsecond))
	}
}

func (s *series) updateUsual(now, median time.Duration) {
	switch {
	case s.usual == 0 || now-s.confirmedAt > usualLifetime:
		s.usual = median
	case median > 2*s.usual:
		return
	default:
		s.usual += (median - s.usual) / 8
	}
	s.confirmedAt = now
}

// listRecent returns the durations that are within maxAge, in ascending order.
func (s *series) listRecent(now time.Duration) []time.Duration {
	recent := s.samples
	for len(recent) > 0 && now-recent[0].at > s.maxAge {
		recent = recent[1:]
	}
	return sortDurations(recent)
}

// summarizeRecent returns nil for fewer than minCount recent samples.
func (s *series) summarizeRecent(now time.Duration) *pb.LatencySummary {
	sorted := s.listRecent(now)
	if len(sorted) < s.minCount {
		return nil
	}
	return &pb.LatencySummary{
		LowerQuartileUs: sorted[len(sorted)/4].Microseconds(), MedianUs: getMedian(sorted).Microseconds(),
		UsualUs: s.usual.Microseconds(),
	}
}

func sortDurations(samples []sample) []time.Duration {
	durations := make([]time.Duration, len(samples))
	for index, recorded := range samples {
		durations[index] = recorded.duration
	}
	slices.Sort(durations)
	return durations
}

// getMedian returns 0 if sorted is empty.
func getMedian(sorted []time.Duration) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[len(sorted)/2]
}

// ConvertMicroseconds bounds a value that a peer may have chosen, so that no arithmetic on it overflows.
func ConvertMicroseconds(microseconds int64) time.Duration {
	return time.Duration(min(max(microseconds, 0), (24*time.Hour).Microseconds())) * time.Microsecond
}
