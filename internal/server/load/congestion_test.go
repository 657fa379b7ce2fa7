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
	controller := NewController(DefaultMemoryBytes)
	var tickets []*Ticket
	for range maxBurstSize {
		tickets = append(tickets, require.Value(controller.AcquireTicket("flooding", 0)))
	}
	quiet := require.Value(controller.AcquireTicket("quiet", 0))
	controller.SetLimits(Limits{MaxUnstored: minWindowSize, MaxPending: math.MaxInt32})
	require.NoError(t, quiet.ConfirmAfterWait(2*maxQueueTime))
	quiet.Release()
	for _, ticket := range tickets {
		if require.NoError(t, ticket.ConfirmAfterWait(maxQueueTime)); ticket.ConfirmAfterWait(2*maxQueueTime) != nil {
			ticket.Release()
		}
	}
	if controller.unstored.used != minWindowSize {
		t.Errorf("%d submissions remain, expected %d", controller.unstored.used, minWindowSize)
	}
}

func TestManyQuietClientsKeepToTheWindowWhileStorageIsSlow(t *testing.T) {
	for storageDelay, expectedCount := range map[time.Duration]int{time.Second: unstoredFactor * minWindowSize, maxStorageDelay: 2 * minWindowSize} {
		controller := NewController(DefaultMemoryBytes)
		controller.RecordDecisions(slices.Repeat([]string{"busy"}, 100))
		controller.SetLimits(Limits{MaxUnstored: minWindowSize, MaxPending: math.MaxInt32, StorageDelay: storageDelay})
		for index := range 1000 {
			_, _ = controller.AcquireTicket(strconv.Itoa(index), 0) // Most are refused.
		}
		if controller.unstored.used != expectedCount {
			t.Errorf("%d submissions are admitted at a storage delay of %v, expected %d", controller.unstored.used, storageDelay, expectedCount)
		}
	}
}
