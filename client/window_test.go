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
		w.signalCongestion(first, first, time.Now())
		w.signalCongestion(first, first, time.Now())
		time.Sleep(congestionInterval)
		w.signalCongestion(second, second, time.Now())
		if w.isExceeded() {
			t.Fatal("window shrank without a quorum of signals in one interval")
		}
		w.signalCongestion(first, first, time.Now())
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
		for range 31 {
			w.release(false)
		}
		synctest.Wait()
		if len(granted) != 1 || <-granted != 1 {
			t.Fatal("the free slot did not go to the newest remaining waiter alone")
		}
	})
}

func TestWindowRecoversQuicklyOnlyFromDecreasesWithoutDecisions(t *testing.T) {
	w, source, now := newWindow(1), &endpoint{}, time.Now()
	w.activeCount = 1001
	w.release(true)
	for range 20 {
		now = now.Add(congestionInterval)
		w.signalCongestion(source, source, now)
	}
	if w.size != minWindowSize {
		t.Fatalf("size is %v after an outage, expected %d", w.size, minWindowSize)
	}
	const recoverySize, laterDecisionCount = windowDecrease * 1000, 100
	for range int(recoverySize) - minWindowSize + laterDecisionCount {
		w.release(true)
	}
	if expected := recoverySize + laterDecisionCount*windowIncrease; w.size != expected {
		t.Errorf("size is %v after the recovery, expected %v", w.size, expected)
	}
}

func TestOneSlowOrLyingEndpointDoesNotShrinkTheWindow(t *testing.T) {
	w, faulty, now := newWindow(3), &endpoint{}, time.Now()
	w.activeCount = 1000
	for range 10 {
		w.signalCongestion(faulty, &endpoint{}, now)
		w.signalCongestion(&endpoint{}, faulty, now)
	}
	if w.isExceeded() {
		t.Errorf("size is %v, expected no limit", w.size)
	}
}
