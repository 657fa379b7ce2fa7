package load

import (
	"math"
	"time"
)

const (
	// maxEvidenceDelay exceeds every constant delay at which the storage window keeps the rate.
	maxEvidenceDelay = maxStorageDelay + 500*time.Millisecond
	// minEvidenceSlots missing bundles are no backlog.
	minEvidenceSlots = 16
)

// EvidenceBacklog estimates how many further bundles a validator would obtain in time.
type EvidenceBacklog struct {
	// rate is the number of missing bundles that arrive per second.
	rate float64
	// limitTime is the time for which the limit remains without further late bundles.
	limitTime time.Duration
	minSlots  int
}

// MissingEvidence describes the stored proposals that a validator must judge, and whose bundles it lacks.
type MissingEvidence struct {
	Count int
	// ArrivedCount of those at the previous call have arrived.
	ArrivedCount int
	// MaxAge leaves out the oldest eighth, because a few lost pushes are no backlog.
	MaxAge time.Duration
}

// CountFreeSlots must be called once per interval. The result is negative if the backlog is too long.
func (b *EvidenceBacklog) CountFreeSlots(missing MissingEvidence, interval time.Duration) int {
	Sample{Interval: interval}.updateAverage(&b.rate, float64(missing.ArrivedCount)/interval.Seconds(), time.Second)
	isBehind := missing.MaxAge > maxEvidenceDelay/4 && missing.Count > minEvidenceSlots/2
	if b.limitTime -= interval; missing.MaxAge > maxEvidenceDelay && missing.Count > minEvidenceSlots || b.limitTime > 0 && isBehind {
		b.limitTime, b.minSlots = overloadTimeout, minEvidenceSlots
	}
	if b.limitTime <= 0 {
		return math.MaxInt32
	}
	if !isBehind { // Bundles that arrive in time do not count toward rate.
		b.minSlots += b.minSlots / 2
	}
	return max(int(b.rate*maxStorageDelay.Seconds()), b.minSlots) - missing.Count
}
