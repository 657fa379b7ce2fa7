package load

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestWindowsNeverStartAFullBurst(t *testing.T) {
	const ingressCount, storedPerSecond, interval = 16, 80, 200 * time.Millisecond
	window := NewStorageWindow(ingressCount)
	for _, delay := range []time.Duration{100 * time.Millisecond, 4 * time.Second, 100 * time.Millisecond} {
		wait := Wait{Delay: delay, QueueLength: int(storedPerSecond * delay.Seconds())}
		for range 5 * time.Second / interval {
			limits := window.Update(Sample{
				Interval: interval, Stored: []Wait{wait}, UnstoredCount: 1, Oldest: wait,
				ClusterOrderedCount: ingressCount, ClusterStoredCount: ingressCount, ActiveIngressCount: ingressCount,
			})
			if limits.MaxStarted*ingressCount > 4*storedPerSecond || limits.MaxUnstored < minBurstSize {
				t.Fatalf("at a delay of %v the limits are %+v, expected room for a burst, of which less starts than the cluster stores in 4 s", delay, limits)
			}
		}
	}
}

func TestWaitingTicketsStartInTheOrderOfTheirClientsUsage(t *testing.T) {
	controller := NewController(DefaultMemoryBytes)
	controller.SetLimits(Limits{MaxUnstored: 100, MaxStarted: 1, MaxPending: math.MaxInt32})
	var tickets []*Ticket
	var started []int
	for index, client := range []string{"busy", "busy", "busy", "busy", "busy", "first", "second"} {
		tickets = append(tickets, require.Value(controller.AcquireTicket(client, 0)))
		tickets[index].Start(func() { started = append(started, index) })
	}
	for _, index := range []int{1, 0, 5, 6} {
		tickets[index].Release()
	}
	if expected := []int{0, 5, 6, 2}; !slices.Equal(started, expected) {
		t.Errorf("the tickets %d started, expected %d", started, expected)
	}
	for _, ticket := range tickets {
		ticket.Release()
	}
	if controller.started.used != 0 || controller.unstored.used != 0 || controller.usage.total != 0 {
		t.Errorf("after the last release, %d are started and %d open, with the usage %d", controller.started.used, controller.unstored.used, controller.usage.total)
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
