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

func TestLongQueueShrinksTheWindowToItsMinimumUnlessItDrainsInOrder(t *testing.T) {
	const ingressCount = 4
	oldest := Wait{Delay: 4 * time.Second, QueueLength: 400}
	for _, stored := range []Wait{oldest, {Delay: time.Second, QueueLength: 100}} {
		window, size := NewStorageWindow(ingressCount), 0
		for range 20 {
			size, _ = window.Update(Sample{
				Interval: 200 * time.Millisecond, Stored: []Wait{stored}, UnstoredCount: 100, Oldest: oldest,
				ClusterStoredCount: 20, ActiveIngressCount: ingressCount, IsClusterOverloaded: true,
			})
		}
		if isInOrder := stored == oldest; (size > minWindowSize) != isInOrder {
			t.Errorf("the size is %d after stored waits of %v, expected more than %d only after waits of %v", size, stored.Delay, minWindowSize, oldest.Delay)
		}
	}
}
