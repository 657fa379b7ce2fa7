package load

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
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

func TestQueuedSubmissionsAreRefusedOnceTheWindowHasShrunk(t *testing.T) {
	gate := NewGate()
	var reservations []*Reservation
	for range maxBurstSize {
		reservations = append(reservations, require.Value(gate.Reserve("flooding")))
	}
	quiet := require.Value(gate.Reserve("quiet"))
	gate.SetLimits(Limits{MaxUnstored: minWindowSize, MaxPending: math.MaxInt32})
	require.NoError(t, quiet.Confirm(2*maxQueueTime))
	quiet.Release()
	for _, reservation := range reservations {
		if require.NoError(t, reservation.Confirm(maxQueueTime)); reservation.Confirm(2*maxQueueTime) != nil {
			reservation.Release()
		}
	}
	if gate.unstored.total != minWindowSize {
		t.Errorf("%d submissions remain, expected %d", gate.unstored.total, minWindowSize)
	}
}

func TestManyQuietClientsKeepToTheWindowWhileStorageIsSlow(t *testing.T) {
	for storageDelay, expectedCount := range map[time.Duration]int{time.Second: quietWindowFactor * minWindowSize, maxStorageDelay: minWindowSize} {
		gate := NewGate()
		gate.RecordDecisions(slices.Repeat([]string{"busy"}, 100))
		gate.SetLimits(Limits{MaxUnstored: minWindowSize, MaxPending: math.MaxInt32, StorageDelay: storageDelay})
		for index := range 1000 {
			_, _ = gate.Reserve(strconv.Itoa(index)) // Most are refused.
		}
		if gate.unstored.total != expectedCount {
			t.Errorf("%d submissions are admitted at a storage delay of %v, expected %d", gate.unstored.total, storageDelay, expectedCount)
		}
	}
}
