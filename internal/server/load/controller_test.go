package load

import (
	"errors"
	"math"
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
	// permits holds all that were acquired, and startedClients the client of each start, in order.
	permits        []*Permit
	startedClients []string
	timeoutCount   int
}

func newControllerHarness(t *testing.T, minStarted, maxStarted, maxWaiting int) *controllerHarness {
	h := &controllerHarness{t: t}
	h.Controller = NewController(ControllerConfig{
		MemoryBytes: smallestMemoryBytes, CoreCount: 4, ValidatorCount: 4, GetElapsed: func() time.Duration { return h.now },
	})
	// The time stands still, so the window keeps the size maxStarted until a permit ends.
	h.window.minSizes = [classCount]int{minStarted, minStarted / 2, minStarted / priorityDivisor}
	h.maxWaitingCount = maxWaiting
	h.window.ended.addAmount(maxStarted-max(minStarted/incrementDivisor, 1), h.now)
	h.window.startLimiting()
	return h
}

// offerPermits returns the number of submissions, up to count, that are admitted.
func (h *controllerHarness) offerPermits(client string, count int, bundleBytes int64) (admittedCount int) {
	for ; admittedCount < count && h.CheckSubmission(client, bundleBytes, NoTimeout) == nil; admittedCount++ {
		h.permits = append(h.permits, require.Value(h.AcquirePermit(client, bundleBytes, NoTimeout, func(err error) {
			if err == nil {
				h.startedClients = append(h.startedClients, client)
			} else {
				h.timeoutCount++
			}
		})))
	}
	return admittedCount
}

func (h *controllerHarness) addPending(client string, bundleBytes int64, count int) {
	h.RecordBlock([]PendingChange{{Client: client, BundleBytes: bundleBytes, Count: count}}, nil)
}

// requireStarted first finishes all preparations.
func (h *controllerHarness) requireStarted(client string, expected int) {
	h.t.Helper()
	for h.total.permitCounts[permitPreparing] > 0 {
		for _, permit := range h.permits {
			permit.FinishPreparation(0)
		}
	}
	if actual := h.getAccount(client).countStarted(); actual != expected {
		h.t.Fatalf("client %q has %d started permits, expected %d", client, actual, expected)
	}
}

func TestLowRateClientPassesAFullQueueAndWindow(t *testing.T) {
	h := newControllerHarness(t, 4, 10, 20)
	h.offerPermits("flood", 10, 0)
	h.requireStarted("flood", 10)
	if count := h.offerPermits("flood", 1000, 0); count != 20 {
		t.Errorf("%d permits wait, expected 20", count)
	}
	if overload, isOverload := errors.AsType[*OverloadError](h.CheckSubmission("flood", 0, NoTimeout)); !isOverload || overload.RetryAfter == 0 {
		t.Errorf("the flooding client gets %v, expected a refusal with a delay", overload)
	}
	h.offerPermits("quiet", 1, 0)
	h.requireStarted("quiet", 1)
	h.requireStarted("flood", 10)
}

func TestClientThatFloodsOtherIngressesGoesLast(t *testing.T) {
	h := newControllerHarness(t, 1, 1, 3)
	h.RecordBlock(nil, slices.Concat(slices.Repeat([]string{"a", "b"}, 100), slices.Repeat([]string{"c"}, 60)))
	h.offerPermits("a", 3, 0)
	if h.offerPermits("c", 1, 0); h.offerPermits("b", 1, 0) != 0 {
		t.Error("client b has no permit here, but was expected to be refused for its decisions")
	}
	if h.permits[0].Release(); !slices.Equal(h.startedClients, []string{"a", "c"}) {
		t.Errorf("the started clients are %q, expected a and c", h.startedClients)
	}
}

func TestManyLowRateClientsCannotFloodTheWindow(t *testing.T) {
	h := newControllerHarness(t, 4, 4, 20)
	h.RecordBlock(nil, slices.Repeat([]string{"flood"}, 100))
	h.offerPermits("flood", 1000, 0)
	for index := range 1000 {
		h.offerPermits(strconv.Itoa(index), 1, 0)
		h.requireStarted("absent", 0)
	}
	if h.total.countStarted() > 24 || len(h.waiting) > 40 {
		t.Errorf("%d permits have started and %d wait, expected at most 24 and 40", h.total.countStarted(), len(h.waiting))
	}
}

func TestBlockedPreparationsOfOneClientLeaveACore(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.offerPermits("blocked", 10, 0)
	if h.offerPermits("other", 2, 0); !slices.Equal(h.startedClients, []string{"blocked", "blocked", "blocked", "other"}) {
		t.Errorf("the started clients are %q, expected three times blocked and once other", h.startedClients)
	}
}

func TestPermitThatCannotFinishInTimeStartsOnlyInANearlyEmptyWindow(t *testing.T) {
	h := newControllerHarness(t, 4, 4, 8)
	h.overloadTime, h.window.delays.recent = stateTimeout, time.Second
	require.NoError(t, h.CheckSubmission("late", 0, tick))
	h.offerPermits("flood", 5, 0)
	h.requireStarted("flood", 4)
	require.ErrorContains(t, h.CheckSubmission("late", 0, tick), "the call times out in 200ms")
	var startErr error
	require.Value(h.AcquirePermit("flood", 0, time.Second+tick, func(err error) { startErr = err }))
	h.now += tick
	h.expireWaiting(h.now)
	require.NoError(t, startErr)
	h.now += tick
	h.expireWaiting(h.now)
	if require.ErrorIs(t, startErr, ErrOverloaded); len(h.waiting) != 1 {
		t.Errorf("%d permits wait, expected the one without a timeout", len(h.waiting))
	}
}

func TestOnlySmallBundlesTimeOutInTheQueue(t *testing.T) {
	h := newControllerHarness(t, 1, 1, 10)
	h.offerPermits("client", 3, 0)
	h.offerPermits("client", 1, MinLargeBundleBytes)
	h.now += maxBurstWaitTime
	if h.expireWaiting(h.now); h.timeoutCount != 2 || len(h.waiting) != 1 {
		t.Errorf("%d permits timed out and %d wait, expected 2 and 1", h.timeoutCount, len(h.waiting))
	}
}

func TestPendingLimitCountsAClientsProposalsAtAllIngresses(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.conditions.MaxPending = 90
	h.addPending("flood", 0, 500)
	h.addPending("quiet", 0, 10)
	require.ErrorIs(t, h.CheckSubmission("flood", 0, NoTimeout), ErrOverloaded)
	require.NoError(t, h.CheckSubmission("quiet", 0, NoTimeout))
	h.offerPermits("relay", 1, 0)
	require.ErrorIs(t, h.permits[0].ChangeClient("flood"), ErrOverloaded)
	h.addPending("flood", 0, -430)
	require.NoError(t, h.CheckSubmission("flood", 0, NoTimeout))
}

func TestLargeBundleWaitsUntilThePreviousIsStored(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.offerPermits("first", 1, 4*largeBundleBytes)
	h.offerPermits("second", 2, largeBundleBytes)
	h.offerPermits("small", 1, MinLargeBundleBytes-1)
	h.requireStarted("small", 1)
	h.requireStarted("second", 0)
	h.permits[0].Release()
	h.requireStarted("second", 1)
}

func TestBacklogOfOneClientLeavesUnstoredBytesToOthers(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.offerPermits("uploader", 10, 9_000_000)
	h.offerPermits("other", 1, 600_000)
	h.requireStarted("other", 1)
}

func TestPendingLargeBundlesLeaveMemoryToOtherClients(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	for _, client := range []string{"first", "second", "third"} {
		for h.CheckSubmission(client, largeBundleBytes, NoTimeout) == nil {
			h.addPending(client, largeBundleBytes, 1)
		}
		if clientBytes := h.getAccount(client).pendingBytes; clientBytes == 0 || h.total.pendingBytes > smallestMemoryBytes/2 {
			t.Errorf("after its flood, client %q has %d of %d pending bytes", client, clientBytes, h.total.pendingBytes)
		}
	}
}

func TestSecondBodyOfATwelfthOfTheMemoryIsRefused(t *testing.T) {
	h := newControllerHarness(t, 100, 100, 100)
	h.offerPermits("first", 1, smallestMemoryBytes/12)
	require.ErrorContains(t, h.CheckSubmission("second", smallestMemoryBytes/12, NoTimeout), "memory_bytes")
	require.NoError(t, h.CheckSubmission("second", largeBundleBytes, NoTimeout))
	h.permits[0].Release()
	require.NoError(t, h.CheckSubmission("second", smallestMemoryBytes/12, NoTimeout))
}

func TestConcurrentPermitsLeaveNoUsage(t *testing.T) {
	h := newControllerHarness(t, 2, 4, 1000)
	var group sync.WaitGroup
	for index := range 300 {
		group.Go(func() {
			started := make(chan error, 1)
			permit := require.Value(h.AcquirePermit(strconv.Itoa(index%7), int64(index%5)*MinLargeBundleBytes/2, NoTimeout, func(err error) { started <- err }))
			if index%3 > 0 { // The others are canceled, mostly while they wait.
				if err := <-started; err != nil {
					t.Error(err)
				}
				permit.FinishPreparation(0)
			}
			h.Update(Conditions{MaxPending: math.MaxInt32})
			permit.Release()
			permit.Release()
		})
	}
	group.Wait()
	for range 10 {
		h.decayUsage(false)
	}
	if h.total != (usage{}) || h.load != 0 || len(h.clients)+len(h.waiting) > 0 {
		t.Errorf("the total usage is %+v with %d clients and %d waiting permits, expected none", h.total, len(h.clients), len(h.waiting))
	}
}

func TestSurgeIsNotStarvedByTheLoadOfSteadyClients(t *testing.T) {
	t.Parallel()
	h := newControllerHarness(t, 16, 16, 100)
	h.hasSteadyClients, h.getAccount("steady").usualCount = true, 100
	h.offerPermits("steady", 16, 0)
	h.requireStarted("steady", 16)
	h.offerPermits("surge", 20, 0)
	h.requireStarted("surge", 4)
}
