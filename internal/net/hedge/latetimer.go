package hedge

import (
	"slices"
	"time"
)

// lateEstimateLifetime spans several extended timeouts, because requests that no longer expire do not renew the estimate.
const lateEstimateLifetime = 2 * estimateLifetime

// send is the time at which a request went to one source.
type send struct {
	source int
	sentAt time.Duration
}

// lateTimer measures the first response to each request that timed out without any. A full link drops most responses,
// and so probably that of responseTimer's one request. The others then arrive too late, and their retries keep the link full.
// A slow source cannot raise the estimate while another source of the request answers.
type lateTimer struct {
	// expired holds such requests by ID, until their first response or for estimateLifetime.
	expired               map[uint64][]send
	estimate, estimatedAt time.Duration
}

// expireRequest ends the request with id at its timeout, if it is still active.
func (t *Table[Response]) expireRequest(id uint64) {
	if r := t.active[id]; r != nil && !r.hasResponse && len(r.sends) > 1 {
		t.late.expired[id] = r.sends
		t.timers.RunAfter(estimateLifetime, func() { delete(t.late.expired, id) })
	}
	t.EndRequest(id)
}

func (t *lateTimer) recordResponse(id uint64, source int, now time.Duration) {
	sends := t.expired[id]
	if index := slices.IndexFunc(sends, func(s send) bool { return s.source == source }); index >= 0 {
		delete(t.expired, id)
		t.estimate, t.estimatedAt = min(now-sends[index].sentAt, estimateLifetime), now
	}
}

func (t *lateTimer) getEstimate(now time.Duration) time.Duration {
	if now-t.estimatedAt > lateEstimateLifetime {
		return 0
	}
	return t.estimate
}
