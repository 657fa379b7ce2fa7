package load

import (
	"testing"
	"time"
)

func TestWindowAdmitsNoFullBurstSoonAfterACongestion(t *testing.T) {
	const ingressCount, storedPerSecond, interval = 16, 80, 200 * time.Millisecond
	window := NewStorageWindow(ingressCount)
	runSamples := func(duration, delay time.Duration) (size int) {
		wait := Wait{Delay: delay, QueueLength: int(storedPerSecond * delay.Seconds())}
		for range duration / interval {
			size, _ = window.Update(Sample{
				Interval: interval, Stored: []Wait{wait}, UnstoredCount: 1, Oldest: wait,
				ClusterOrderedCount: ingressCount, ClusterStoredCount: ingressCount, ActiveIngressCount: ingressCount,
			})
		}
		return size
	}
	normalSize := runSamples(2*time.Second, 100*time.Millisecond)
	runSamples(4*time.Second, 4*time.Second)
	if size := runSamples(5*time.Second, 100*time.Millisecond); size*ingressCount > 4*storedPerSecond {
		t.Errorf("%d windows of size %d hold more than the cluster stores in 4 s", ingressCount, size)
	}
	if size := runSamples(20*time.Second, 100*time.Millisecond); size < normalSize {
		t.Errorf("the size is %d long after the congestion, expected at least %d", size, normalSize)
	}
}

func TestOnlyAStallShrinksTheWindowToItsMinimum(t *testing.T) {
	const ingressCount, interval, delay = 4, 200 * time.Millisecond, 4 * time.Second
	for _, storedCount := range []int{0, 20} {
		window, size := NewStorageWindow(ingressCount), 0
		for range delay / interval {
			size, _ = window.Update(Sample{
				Interval: interval, UnstoredCount: 100, Oldest: Wait{Delay: delay, QueueLength: storedCount * int(delay/interval)},
				ClusterStoredCount: storedCount, ActiveIngressCount: ingressCount, IsClusterOverloaded: true,
			})
		}
		if isStall := storedCount == 0; (size == minWindowSize) != isStall {
			t.Errorf("the size is %d with ClusterStoredCount %d, expected %d only in a stall", size, storedCount, minWindowSize)
		}
	}
}
