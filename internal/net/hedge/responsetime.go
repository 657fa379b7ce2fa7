package hedge

import (
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// maxResponseTime bounds a measurement. No request succeeds with much slower sources.
	maxResponseTime = 30 * time.Second
	// estimateLifetime is the least time for which a measurement is remembered, and the time for which a request without a response counts.
	estimateLifetime = 8 * time.Second
)

// responseTimer measures how long the fastest source of a request takes, even if the request has ended by then.
// That time is the receiver's own queue or a general one, so hedges and repeated requests would only lengthen it.
type responseTimer struct {
	// measured is the one request under measurement, unless its sources are empty.
	measured struct {
		id        uint64
		sources   validatorset.Set
		startedAt time.Duration
	}
	estimate, estimatedAt time.Duration
}

func (t *responseTimer) isIdle(now time.Duration) bool {
	return t.measured.sources.IsEmpty() || now-t.measured.startedAt > maxResponseTime
}

// startRequest takes the sources that are asked first.
func (t *responseTimer) startRequest(id uint64, sources validatorset.Set, now time.Duration) {
	t.measured.id, t.measured.sources, t.measured.startedAt = id, sources, now
}

// recordResponse discards the measurement if a later source or request is answered first, so a slow source cannot raise the estimate.
func (t *responseTimer) recordResponse(id uint64, source int, isAwaited bool, now time.Duration) {
	isMeasured := id == t.measured.id && t.measured.sources.Contains(source)
	if isMeasured {
		t.estimate, t.estimatedAt = min(now-t.measured.startedAt, maxResponseTime), now
	}
	if isMeasured || isAwaited && id >= t.measured.id {
		t.measured.sources = validatorset.Set{}
	}
}

func (t *responseTimer) getEstimate(now time.Duration) time.Duration {
	if now-t.estimatedAt > max(estimateLifetime, t.estimate) {
		return 0
	}
	return t.estimate
}

// GetResponseTime returns the time that the fastest source recently needed, or has needed so far. It is 0 without recent requests.
func (t *Table[Response]) GetResponseTime() time.Duration {
	now, measured := t.timers.GetElapsed(), &t.responses.measured
	if age := now - measured.startedAt; !measured.sources.IsEmpty() && age <= estimateLifetime {
		return max(age, t.responses.getEstimate(now))
	}
	return t.responses.getEstimate(now)
}
