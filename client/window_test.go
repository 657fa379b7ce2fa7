package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestWindowShrinksOnlyOnAQuorumOfSignalsAndServesTheNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, first, second := newWindow(2), &endpoint{}, &endpoint{}
		for range 100 {
			require.NoError(t, w.acquire(t.Context()))
		}
		w.signalCongestion(first, time.Now())
		w.signalCongestion(first, time.Now())
		time.Sleep(congestionInterval)
		w.signalCongestion(second, time.Now())
		if w.isExceeded() {
			t.Fatal("window shrank without a quorum of signals in one interval")
		}
		w.signalCongestion(first, time.Now())
		if !w.isExceeded() {
			t.Fatal("window did not shrink")
		}

		granted := make(chan int, 3)
		cancels := make([]context.CancelFunc, cap(granted))
		for index := range cancels {
			var ctx context.Context
			ctx, cancels[index] = context.WithCancel(t.Context())
			go func() {
				if w.acquire(ctx) == nil {
					granted <- index
				}
			}()
			synctest.Wait()
		}
		cancels[2]()
		synctest.Wait()
		for range 2 {
			w.release(false)
		}
		synctest.Wait()
		if len(granted) != 1 || <-granted != 1 {
			t.Fatal("the free slot did not go to the newest remaining waiter alone")
		}
	})
}

func TestWindowRecoversOnceTheSignalsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, source := newWindow(1), &endpoint{}
		w.activeCount = 1000
		for range 1000 {
			w.signalCongestion(source, time.Now())
		}
		expected := float64(minWindowSize)
		for _, increase := range []float64{windowIncrease, recoveryIncrease} {
			for range 100 {
				w.release(true)
			}
			if expected += 100 * increase; w.size != expected {
				t.Fatalf("size is %v, expected %v", w.size, expected)
			}
			time.Sleep(2 * recoveryDelay)
		}
		if require.NoError(t, w.acquire(t.Context())); w.isLimited() {
			t.Errorf("size is %v without a backlog, expected no limit", w.size)
		}
	})
}

func TestOneLyingEndpointDoesNotShrinkTheWindow(t *testing.T) {
	w, faulty, now := newWindow(3), &endpoint{}, time.Now()
	w.activeCount = 1000
	for range 10 {
		w.signalCongestion(faulty, now)
	}
	if w.isExceeded() {
		t.Errorf("size is %v, expected no limit", w.size)
	}
}

func (w *window) countActive() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.activeCount
}
