package load

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

const smallestMemoryBytes, largeBundleBytes = 512 << 20, 16 << 20

type controllerHarness struct {
	*Controller
	t   *testing.T
	now time.Duration
	// tickets holds all that were acquired, and startedClients the client of each start, in order.
	tickets        []*Ticket
	startedClients []string
	timeoutCount   int
}

func newControllerHarness(t *testing.T, minStarted, maxStarted, maxWaiting int) *controllerHarness {
	h := &controllerHarness{t: t}
	h.Controller = NewController(ControllerConfig{MemoryBytes: smallestMemoryBytes, CoreCount: 4, GetElapsed: func() time.Duration { return h.now }},
		WindowLimits{MinStarted: minStarted, MaxStarted: maxStarted, MaxWaiting: maxWaiting, MaxQueueTime: tick})
	return h
}

// offerTickets returns the number of submissions, up to count, that are admitted.
func (h *controllerHarness) offerTickets(client string, count int, bundleBytes int64) (admittedCount int) {
	for ; admittedCount < count && h.CheckSubmission(client, bundleBytes, NoTimeout) == nil; admittedCount++ {
		h.tickets = append(h.tickets, require.Value(h.AcquireTicket(client, bundleBytes, NoTimeout, func(err error) {
			if err == nil {
				h.startedClients = append(h.startedClients, client)
			} else {
				h.timeoutCount++
			}
		})))
	}
	return admittedCount
}

// requireStarted first finishes all preparations.
func (h *controllerHarness) requireStarted(client string, expected int) {
	h.t.Helper()
	for h.total.ticketCounts[ticketPreparing] > 0 {
		for _, ticket := range h.tickets {
			ticket.FinishPreparation()
		}
	}
	if actual := h.getUsage(client).countStarted(); actual != expected {
		h.t.Fatalf("client %q has %d started tickets, expected %d", client, actual, expected)
	}
}

func TestLowRateClientPassesAFullQueueAndWindow(t *testing.T) {
	h := newControllerHarness(t, 4, 10, 20)
	h.offerTickets("flood", 10, 0)
	h.requireStarted("flood", 10)
	if count := h.offerTickets("flood", 1000, 0); count != 20 {
		t.Errorf("%d tickets wait, expected 20", count)
	}
	if overload, isOverload := errors.AsType[*OverloadError](h.CheckSubmission("flood", 0, NoTimeout)); !isOverload || overload.RetryAfter == 0 {
		t.Errorf("the flooding client gets %v, expected a refusal with a delay", overload)
	}
	h.offerTickets("quiet", 1, 0)
	h.requireStarted("quiet", 1)
	h.requireStarted("flood", 10)
}

func TestClientThatFloodsOtherIngressesGoesLast(t *testing.T) {
	h := newControllerHarness(t, 1, 1, 3)
	h.RecordDecisions(slices.Concat(slices.Repeat([]string{"a", "b"}, 100), slices.Repeat([]string{"c"}, 60)))
	h.offerTickets("a", 3, 0)
	if h.offerTickets("c", 1, 0); h.offerTickets("b", 1, 0) != 0 {
		t.Error("client b has no ticket here, but was expected to be refused for its decisions")
	}
	if h.tickets[0].Release(); !slices.Equal(h.startedClients, []string{"a", "c"}) {
		t.Errorf("the started clients are %q, expected a and c", h.startedClients)
	}
}

func TestManyLowRateClientsCannotFloodTheWindow(t *testing.T) {
	h := newControllerHarness(t, 4, 4, 20)
	h.RecordDecisions(slices.Repeat([]string{"flood"}, 100))
	h.offerTickets("flood", 1000, 0)
	for index := range 1000 {
		h.offerTickets(strconv.Itoa(index), 1, 0)
		h.requireStarted("absent", 0)
	}
	if h.total.countStarted() > 24 || len(h.waiting) > 40 {
		t.Errorf("%d tickets have started and %d wait, expected at most 24 and 40", h.total.countStarted(), len(h.waiting))
	}
}

func TestBlockedPreparationsOfOneClientLeaveACore(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.offerTickets("blocked", 10, 0)
	if h.offerTickets("other", 2, 0); !slices.Equal(h.startedClients, []string{"blocked", "blocked", "blocked", "other"}) {
		t.Errorf("the started clients are %q, expected three times blocked and once other", h.startedClients)
	}
}

func TestProbesPaceABurstUntilTheQueueIsEmpty(t *testing.T) {
	h := newControllerHarness(t, 5, 100, 100)
	h.RecordQueueTime(0, tick)
	h.now += 2 * tick // The next probe is overdue.
	h.offerTickets("burst", 20, 0)
	h.requireStarted("burst", 5)
	h.RecordQueueTime(2*tick, tick)
	h.RecordQueueTime(0, tick)
	h.requireStarted("burst", 6)
	for _, ticket := range h.tickets {
		ticket.Release()
	}
	h.RecordQueueTime(0, tick)
	h.offerTickets("burst", 100, 0)
	h.requireStarted("burst", 100)
}

func TestTicketThatCannotFinishInTimeStartsOnlyInANearlyEmptyWindow(t *testing.T) {
	h := newControllerHarness(t, 2, 4, 8)
	h.limits.MinTimeout = time.Second
	require.NoError(t, h.CheckSubmission("late", 0, tick))
	h.offerTickets("flood", 5, 0)
	h.requireStarted("flood", 4)
	require.ErrorContains(t, h.CheckSubmission("late", 0, tick), "the call times out in 200ms")
	var startErr error
	require.Value(h.AcquireTicket("flood", 0, time.Second+tick, func(err error) { startErr = err }))
	h.now += tick
	h.SampleQueue(&Sample{})
	require.NoError(t, startErr)
	h.now += tick
	h.SampleQueue(&Sample{})
	if require.ErrorIs(t, startErr, ErrOverloaded); len(h.waiting) != 1 {
		t.Errorf("%d tickets wait, expected the one without a timeout", len(h.waiting))
	}
}

func TestOnlySmallBundlesTimeOutInTheQueue(t *testing.T) {
	h := newControllerHarness(t, 1, 1, 10)
	h.offerTickets("client", 3, 0)
	h.offerTickets("client", 1, MinLargeBundleBytes)
	h.now += ticketTimeout
	if h.SampleQueue(&Sample{}); h.timeoutCount != 2 || len(h.waiting) != 1 {
		t.Errorf("%d tickets timed out and %d wait, expected 2 and 1", h.timeoutCount, len(h.waiting))
	}
}

func TestPendingLimitCountsAClientsProposalsAtAllIngresses(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.SetLimits(Limits{WindowLimits: h.limits.WindowLimits, MaxPending: 90})
	h.AddPending("flood", 0, false, 500)
	h.AddPending("quiet", 0, false, 10)
	require.ErrorIs(t, h.CheckSubmission("flood", 0, NoTimeout), ErrOverloaded)
	require.NoError(t, h.CheckSubmission("quiet", 0, NoTimeout))
	h.offerTickets("relay", 1, 0)
	require.ErrorIs(t, h.tickets[0].ChangeClient("flood"), ErrOverloaded)
	h.AddPending("flood", 0, false, -430)
	require.NoError(t, h.CheckSubmission("flood", 0, NoTimeout))
}

func TestLargeBundleWaitsUntilThePreviousIsStored(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.offerTickets("first", 1, 4*largeBundleBytes)
	h.offerTickets("second", 2, largeBundleBytes)
	h.offerTickets("small", 1, MinLargeBundleBytes-1)
	h.requireStarted("small", 1)
	h.requireStarted("second", 0)
	h.tickets[0].Release()
	h.requireStarted("second", 1)
}

func TestBacklogOfOneClientLeavesUnstoredBytesToOthers(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.offerTickets("uploader", 10, 9_000_000)
	h.offerTickets("other", 1, 600_000)
	h.requireStarted("other", 1)
}

func TestPendingLargeBundlesLeaveMemoryToOtherClients(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	for _, client := range []string{"first", "second", "third"} {
		for h.CheckSubmission(client, largeBundleBytes, NoTimeout) == nil {
			h.AddPending(client, largeBundleBytes, false, 1)
		}
		if clientBytes := h.getUsage(client).pendingBytes; clientBytes == 0 || h.total.pendingBytes > smallestMemoryBytes/2 {
			t.Errorf("after its flood, client %q has %d of %d pending bytes", client, clientBytes, h.total.pendingBytes)
		}
	}
}

func TestSecondBodyOfATwelfthOfTheMemoryIsRefused(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.offerTickets("first", 1, smallestMemoryBytes/12)
	require.ErrorContains(t, h.CheckSubmission("second", smallestMemoryBytes/12, NoTimeout), "memory_bytes")
	require.NoError(t, h.CheckSubmission("second", largeBundleBytes, NoTimeout))
	h.tickets[0].Release()
	require.NoError(t, h.CheckSubmission("second", smallestMemoryBytes/12, NoTimeout))
}

func TestConcurrentTicketsLeaveNoUsage(t *testing.T) {
	h := newControllerHarness(t, 2, 4, 1000)
	var group sync.WaitGroup
	for index := range 300 {
		group.Go(func() {
			started := make(chan error, 1)
			ticket := require.Value(h.AcquireTicket(strconv.Itoa(index%7), int64(index%5)*MinLargeBundleBytes/2, NoTimeout, func(err error) { started <- err }))
			if index%3 > 0 { // The others are canceled, mostly while they wait.
				if err := <-started; err != nil {
					t.Error(err)
				}
				ticket.FinishPreparation()
			}
			h.DecayDecisions()
			ticket.Release()
			ticket.Release()
		})
	}
	group.Wait()
	if h.DecayDecisions(); h.total != (clientUsage{}) || len(h.clients)+len(h.waiting) > 0 {
		t.Errorf("the total usage is %+v with %d clients and %d waiting tickets, expected none", h.total, len(h.clients), len(h.waiting))
	}
}
