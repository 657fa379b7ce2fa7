package hedge

import (
	"testing"
	"time"
)

// runLossyRequests loses the responses to the first request, which responseTimer measures. It returns the duration of the fourth.
func runLossyRequests(send func(h *harness, id uint64, source int)) (duration time.Duration) {
	h := newHarness()
	h.runRequest(func(uint64, int) {})
	for range 3 {
		duration = h.runRequest(func(id uint64, source int) { send(h, id, source) })
	}
	return duration
}

func TestLateResponseExtendsTheTimeoutAfterALostMeasurement(t *testing.T) {
	const queueDelay = 9 * time.Second
	duration := runLossyRequests(func(h *harness, id uint64, source int) { h.respondAfter(queueDelay, id, source) })
	if duration != queueDelay {
		t.Errorf("the request ended after %v, expected its response after %v", duration, queueDelay)
	}
}

func TestLateSourceDoesNotExtendTheHedgeDelayWhileAnotherAnswers(t *testing.T) {
	duration := runLossyRequests(func(h *harness, id uint64, source int) {
		if source == lyingSource {
			h.respondAfter(150*time.Millisecond, id, source)
		} else {
			h.respondAfter(time.Millisecond, id, source)
		}
	})
	if expected := testHedgeDelay + time.Millisecond; duration != expected {
		t.Errorf("the request took %v, expected %v", duration, expected)
	}
}
