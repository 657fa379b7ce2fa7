package leadermonitor

import (
	"cmp"
	"slices"
	"time"
)

// roundTrips holds the latest round trip to each of the last maxCount peers that answered a ping.
// With 2f+1 of them, the median lies between two honest ones.
type roundTrips struct {
	maxCount int
	samples  []roundTripSample
	median   time.Duration
}

type roundTripSample struct {
	peer     int
	duration time.Duration
}

func (r *roundTrips) addSample(peer int, duration time.Duration) {
	r.samples = slices.DeleteFunc(r.samples, func(sample roundTripSample) bool { return sample.peer == peer })
	r.samples = append(r.samples[max(len(r.samples)+1-r.maxCount, 0):], roundTripSample{peer, duration})
	sorted := slices.SortedFunc(slices.Values(r.samples), func(a, b roundTripSample) int { return cmp.Compare(a.duration, b.duration) })
	r.median = sorted[len(sorted)/2].duration
}
