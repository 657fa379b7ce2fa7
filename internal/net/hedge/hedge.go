// Package hedge sends one request to successive validators until enough responses are accepted. A refused or invalid
// response is replaced at once. Sources that are slower than the hedge delay are replaced, but may still answer.
package hedge

import (
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// Timers runs callbacks on the goroutine that uses the Table.
type Timers interface {
	GetElapsed() time.Duration
	RunAfter(delay time.Duration, callback func())
}

// Request describes one hedged request. Its callbacks may change MissingCount and SpareCount.
type Request[Response any] struct {
	// Sources are the validators that have not been asked yet, in order of preference.
	Sources []int
	// MissingCount more responses must be accepted. SpareCount sources are asked in addition.
	MissingCount, SpareCount int
	// HedgeDelay and Timeout are extended while even the fastest sources are slower than HedgeDelay.
	HedgeDelay, Timeout time.Duration

	// Send must not deliver the response before it returns.
	Send func(source int)
	// Verify must lead to one call of report, unless the request ends first.
	Verify func(source int, response Response, report func(isAccepted bool))
	// OnOverdue receives the sources that have just exceeded HedgeDelay.
	OnOverdue func(validatorset.Set)
	// Done is called once.
	Done func(isComplete bool)

	// awaited are the sources that have not answered. Those in overdue have been replaced.
	awaited, overdue validatorset.Set
	verifyingCount   int
	// sends is in order of time, and hasResponse is set by any awaited response.
	sends       []send
	hasResponse bool
}

// Table holds the active requests by ID. It is not safe for concurrent use.
type Table[Response any] struct {
	timers    Timers
	active    map[uint64]*Request[Response]
	responses responseTimer
	late      lateTimer
}

// NewTable returns an empty Table.
func NewTable[Response any](timers Timers) *Table[Response] {
	return &Table[Response]{timers: timers, active: map[uint64]*Request[Response]{}, late: lateTimer{expired: map[uint64][]send{}}}
}

// CountActive returns the number of requests that have not ended.
func (t *Table[Response]) CountActive() int { return len(t.active) }

// StartRequest asks the first sources. id must be above all earlier ones. With too few sources, it calls request.Done at once.
func (t *Table[Response]) StartRequest(id uint64, request *Request[Response]) {
	t.active[id] = request
	now := t.timers.GetElapsed()
	extension := max(max(t.responses.getEstimate(now), t.late.getEstimate(now))*5/4-request.HedgeDelay/2, 0)
	// Timers refer to the request by ID, so that they do not keep its responses alive.
	t.timers.RunAfter(request.Timeout+extension, func() { t.expireRequest(id) })
	// A measured request is hedged without extension. Otherwise a source that answers just before the hedge would raise each next estimate.
	isMeasured := len(request.Sources) > 1 && t.responses.isIdle(now)
	if isMeasured {
		extension = 0
	}
	t.scheduleHedge(id, request.HedgeDelay+extension)
	if t.advanceRequest(id); isMeasured {
		t.responses.startRequest(id, request.awaited, now)
	}
}

func (t *Table[Response]) scheduleHedge(id uint64, delay time.Duration) {
	t.timers.RunAfter(delay, func() {
		r := t.active[id]
		if r == nil {
			return
		}
		r.OnOverdue(r.awaited.Subtract(r.overdue))
		r.overdue = r.awaited
		if len(r.Sources) > 0 {
			t.scheduleHedge(id, delay)
		}
		t.advanceRequest(id)
	})
}

// advanceRequest asks more sources, or ends the request if it is complete or can no longer complete.
func (t *Table[Response]) advanceRequest(id uint64) {
	r := t.active[id]
	if r == nil {
		return
	}
	if r.MissingCount == 0 || r.verifyingCount+r.awaited.Count()+len(r.Sources) < r.MissingCount {
		t.EndRequest(id)
		return
	}
	for len(r.Sources) > 0 && r.verifyingCount+r.awaited.Subtract(r.overdue).Count() < r.MissingCount+r.SpareCount {
		source := r.Sources[0]
		r.Sources = r.Sources[1:]
		r.awaited.Add(source)
		r.sends = append(r.sends, send{source, t.timers.GetElapsed()})
		r.Send(source)
	}
}

// HandleResponse ignores a response that the request with id does not await.
func (t *Table[Response]) HandleResponse(id uint64, source int, response Response) {
	r := t.active[id]
	isAwaited := r != nil && r.awaited.Contains(source)
	if t.responses.recordResponse(id, source, isAwaited, t.timers.GetElapsed()); !isAwaited {
		t.late.recordResponse(id, source, t.timers.GetElapsed())
		return
	}
	r.hasResponse = true
	r.awaited.Remove(source)
	r.verifyingCount++
	r.Verify(source, response, func(isAccepted bool) {
		r.verifyingCount--
		if isAccepted {
			r.MissingCount--
		}
		t.advanceRequest(id)
	})
}

// AskAllSources sends the request with id to its remaining sources, and reports whether it is still active.
func (t *Table[Response]) AskAllSources(id uint64) bool {
	if r := t.active[id]; r != nil {
		r.SpareCount = validatorset.MaxValidators
		t.advanceRequest(id)
	}
	return t.active[id] != nil
}

// EndRequest ends the request with id, if it is still active.
func (t *Table[Response]) EndRequest(id uint64) {
	if r := t.active[id]; r != nil {
		delete(t.active, id)
		r.Done(r.MissingCount == 0)
	}
}
