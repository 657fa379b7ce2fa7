package client

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"
)

const (
	minWindowSize = 4
	// congestionInterval is the time within which congestion signals count together.
	congestionInterval = 500 * time.Millisecond
	// windowIncrease per decision is also the number of refused uploads per decision under lasting overload.
	windowIncrease = 0.25
	// recoveryIncrease per decision doubles the window in each round trip, once recoveryDelay has passed since the last quorum of signals.
	recoveryIncrease = 1
	recoveryDelay    = 2 * congestionInterval
)

// window limits the submissions that are in progress while the cluster is congested. Without it, the retries and
// hedges of a backlog grow with the backlog, and leave no capacity to work it off.
//
// It is unlimited until signalQuorum endpoints signal congestion, and again once the backlog is gone. The newest waiter goes
// first: under lasting overload, serving the oldest would spend all capacity on calls that are about to time out.
type window struct {
	signalQuorum int

	mutex       sync.Mutex
	size        float64
	activeCount int
	congestedAt time.Time
	// waiters holds a channel per waiting submission, oldest first.
	waiters       list.List
	intervalStart time.Time
	signalers     map[*endpoint]bool
}

func newWindow(signalQuorum int) *window {
	return &window{signalQuorum: signalQuorum, size: math.Inf(1), signalers: map[*endpoint]bool{}}
}

// acquire waits for a slot. Unless it returns an error, the caller must call release.
func (w *window) acquire(ctx context.Context) error {
	granted := make(chan struct{})
	w.mutex.Lock()
	if w.waiters.Len() == 0 && w.isRecovering() {
		w.size = math.Inf(1)
	}
	waiter := w.waiters.PushBack(granted)
	w.grantSlots()
	w.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-granted:
		w.activeCount--
		w.grantSlots()
	default:
		w.waiters.Remove(waiter)
	}
	return ctx.Err()
}

func (w *window) release(isDecided bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.activeCount--
	switch {
	case isDecided && w.isRecovering():
		w.size += recoveryIncrease
	case isDecided:
		w.size += windowIncrease
	}
	w.grantSlots()
}

func (w *window) grantSlots() {
	for w.waiters.Len() > 0 && float64(w.activeCount+1) <= w.size {
		w.activeCount++
		close(w.waiters.Remove(w.waiters.Back()).(chan struct{}))
	}
}

func (w *window) isRecovering() bool { return time.Since(w.congestedAt) > recoveryDelay }

// signalCongestion records that source refused a submission for now. It may be faulty, so it counts once per interval.
func (w *window) signalCongestion(source *endpoint, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.intervalStart) >= congestionInterval {
		w.intervalStart = now
		clear(w.signalers)
	}
	if w.signalers[source] = true; len(w.signalers) >= w.signalQuorum {
		w.congestedAt = now
	}
	if now.Sub(w.congestedAt) <= recoveryDelay { // Each refusal costs one slot, so the window shrinks to what is admitted.
		w.size = max(min(w.size, float64(w.activeCount))-1, minWindowSize)
	}
}

func (w *window) isLimited() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !math.IsInf(w.size, 1)
}

// isExceeded reports whether a submission that has failed for now should release its slot.
func (w *window) isExceeded() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return float64(w.activeCount) > w.size
}
