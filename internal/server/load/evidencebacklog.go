package load

import (
	"math"
	"time"
)

const (
	// maxEvidenceQueueTime is the time for which bundles may queue on a link, beyond its base delay.
	maxEvidenceQueueTime = time.Second
	// minEvidenceSlots missing bundles are no backlog.
	minEvidenceSlots = 16
)

// EvidenceBacklog estimates how many further bundles a validator would obtain in time.
type EvidenceBacklog struct {
	// rate is the number of missing bundles that arrive per second.
	rate float64
	// baseDelay is the part of the delay that no queue explains. It grows only while no bundle arrives, because a full link delivers continuously.
	baseDelay time.Duration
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
	updateAverage(&b.rate, float64(missing.ArrivedCount)/interval.Seconds(), interval, time.Second)
	if missing.ArrivedCount == 0 {
		b.baseDelay += interval
	}
	b.baseDelay = min(b.baseDelay, missing.MaxAge, maxBaseDelay)
	maxDelay := b.baseDelay + maxEvidenceQueueTime
	isBehind := missing.MaxAge > maxDelay/4 && missing.Count > minEvidenceSlots/2
	// The age of the oldest bundle lags the wait of the newest.
	isLate := missing.MaxAge > maxDelay || missing.MaxAge > maxDelay-maxEvidenceQueueTime/2 && float64(missing.Count) > b.rate*maxDelay.Seconds()
	if b.limitTime -= interval; isLate && missing.Count > minEvidenceSlots || b.limitTime > 0 && isBehind {
		b.limitTime, b.minSlots = stateTimeout, minEvidenceSlots
	}
	if b.limitTime <= 0 {
		return math.MaxInt32
	}
	if !isBehind { // Bundles that arrive in time do not count toward rate.
		b.minSlots += b.minSlots / 2
	}
	return max(int(b.rate*maxDelay.Seconds()), b.minSlots) - missing.Count
}
