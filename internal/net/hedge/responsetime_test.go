package hedge

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

const testHedgeDelay, lyingSource = 100 * time.Millisecond, 0

// harness implements Timers with a resolution of one millisecond.
type harness struct {
	table         *Table[struct{}]
	now           time.Duration
	callbacks     map[time.Duration][]func()
	lastRequestID uint64
}

func newHarness() *harness {
	h := &harness{callbacks: map[time.Duration][]func(){}}
	h.table = NewTable[struct{}](h)
	return h
}

func (h *harness) GetElapsed() time.Duration { return h.now }

func (h *harness) RunAfter(delay time.Duration, callback func()) {
	dueAt := h.now + delay.Truncate(time.Millisecond)
	h.callbacks[dueAt] = append(h.callbacks[dueAt], callback)
}

// runRequest asks lyingSource and then another source, and returns the time until the request has ended.
func (h *harness) runRequest(send func(id uint64, source int)) time.Duration {
	h.lastRequestID++
	id, startedAt, isDone := h.lastRequestID, h.now, false
	h.table.StartRequest(id, &Request[struct{}]{
		Sources: []int{lyingSource, 1}, MissingCount: 1, HedgeDelay: testHedgeDelay, Timeout: 8 * time.Second,
		Send:      func(source int) { send(id, source) },
		Verify:    func(_ int, _ struct{}, report func(bool)) { report(true) },
		OnOverdue: func(validatorset.Set) {},
		Done:      func(bool) { isDone = true },
	})
	for !isDone {
		h.now += time.Millisecond
		for _, callback := range h.callbacks[h.now] {
			callback()
		}
	}
	return h.now - startedAt
}

func (h *harness) respondAfter(delay time.Duration, id uint64, source int) {
	h.RunAfter(delay, func() { h.table.HandleResponse(id, source, struct{}{}) })
}

func TestSourceThatAnswersJustBeforeTheHedgeCannotInflateTheHedgeDelay(t *testing.T) {
	h := newHarness()
	for requestIndex := range 30 {
		duration := h.runRequest(func(id uint64, source int) {
			if source != lyingSource {
				h.respondAfter(time.Millisecond, id, lyingSource)
				h.respondAfter(2*time.Millisecond, id, source)
			}
		})
		if duration > 2*testHedgeDelay {
			t.Fatalf("request %d took %v, expected at most %v", requestIndex, duration, 2*testHedgeDelay)
		}
	}
}

func TestUnsolicitedResponseDoesNotHideAGeneralDelay(t *testing.T) {
	const generalDelay = 2 * time.Second
	h := newHarness()
	h.runRequest(func(id uint64, source int) {
		h.respondAfter(generalDelay, id, source)
		h.respondAfter(time.Millisecond, id+1, lyingSource)
	})
	if estimate := h.table.GetResponseTime(); estimate != generalDelay {
		t.Errorf("the response time is %v, expected %v", estimate, generalDelay)
	}
}
