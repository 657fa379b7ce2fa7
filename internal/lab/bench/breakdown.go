package bench

import (
	"cmp"
	"time"
)

const (
	minLargeBurstSize   = 100
	minLargeBundleBytes = 200_000
	// burstEffectTime is the time after a large burst in which it may delay the proposals of other clients.
	burstEffectTime = 100 * time.Millisecond
)

// ClassLatency is the latency of one class of valid proposals.
type ClassLatency struct {
	Class string  `json:"class"`
	Count int     `json:"count"`
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
	// LagP99Ms is the delay of the generator itself, which the latencies include.
	LagP99Ms float64 `json:"lag_p99_ms"`
	// The upload lasts from the scheduled time until a validator acknowledges the request.
	UploadP50Ms float64 `json:"upload_p50_ms"`
	UploadP99Ms float64 `json:"upload_p99_ms"`
	// SlowCount is the number of its proposals that took at least the p99 of all classes together.
	SlowCount int `json:"slow_count"`
}

// latencyClasses lists the classes by precedence. sinceBurst is the time since the last large burst of any client.
var latencyClasses = []struct {
	name    string
	matches func(s sample, sinceBurst time.Duration) bool
}{
	{"burst, new client", func(s sample, _ time.Duration) bool { return s.GroupSize > 1 && s.IsShortLived }},
	{"burst of 100 or more", func(s sample, _ time.Duration) bool { return s.GroupSize >= minLargeBurstSize }},
	{"smaller burst", func(s sample, _ time.Duration) bool { return s.GroupSize > 1 }},
	{"single, 200 KB or more", func(s sample, _ time.Duration) bool { return s.BundleBytes >= minLargeBundleBytes }},
	{"single, after a burst", func(_ sample, sinceBurst time.Duration) bool { return sinceBurst < burstEffectTime }},
	{"single, new client", func(s sample, _ time.Duration) bool { return s.IsShortLived }},
	{"single", func(sample, time.Duration) bool { return true }},
}

// buildBreakdown counts each proposal in the first class that matches it, and omits empty classes.
func (l latencySeries) buildBreakdown() (breakdown []ClassLatency) {
	members, lastBurst := make([][]sample, len(latencyClasses)), -burstEffectTime
	for _, s := range l.samples {
		if s.GroupSize >= minLargeBurstSize {
			lastBurst = s.Scheduled
		}
		for index, class := range latencyClasses {
			if class.matches(s, s.Scheduled-lastBurst) {
				members[index] = append(members[index], s)
				break
			}
		}
	}
	totalP99Ms := l.getP99Ms()
	for index, samples := range members {
		if len(samples) == 0 {
			continue
		}
		class, latencies := ClassLatency{Class: latencyClasses[index].name, Count: len(samples)}, latencySeries{samples, l.timeout}.listLatencies()
		var lags, uploads []time.Duration
		for sampleIndex, s := range samples {
			uploads = append(uploads, cmp.Or(s.Upload, s.Latency))
			if lags = append(lags, s.Lag); convertToMs(latencies[sampleIndex]) >= totalP99Ms {
				class.SlowCount++
			}
		}
		class.P50Ms, class.P99Ms, class.LagP99Ms = getPercentileMs(latencies, 50), getPercentileMs(latencies, 99), getPercentileMs(lags, 99)
		class.UploadP50Ms, class.UploadP99Ms = getPercentileMs(uploads, 50), getPercentileMs(uploads, 99)
		breakdown = append(breakdown, class)
	}
	return breakdown
}
