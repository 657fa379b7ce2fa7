package load

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// newReferenceModel resembles 64 machines of 4 cores.
func newReferenceModel(baseDelay time.Duration) *clusterModel {
	return newClusterModel(64, 4, 25, 4000, baseDelay)
}

// newSmallModel has a fifth of the ingresses and the capacity of newReferenceModel.
func newSmallModel(baseDelay time.Duration) *clusterModel {
	return newClusterModel(16, 2, 5, 800, baseDelay)
}

var smallPeakLoad = modelLoad{team: "peak", rate: 400, clientCount: 20}

var peakLoad = modelLoad{team: "peak", rate: 2000, clientCount: 100}

func requireNoRefusal(t *testing.T, result *modelResult, maxWait time.Duration) {
	t.Helper()
	if t.Log(result); result.refusedCount > 0 || result.maxWait > maxWait {
		t.Errorf("result: %v; expected no refusal and no wait above %v", result, maxWait)
	}
}

func requireGoodput(t *testing.T, result *modelResult, minCount int, maxLatency time.Duration) {
	t.Helper()
	if t.Log(result); len(result.latencies) < minCount || result.getPercentile(99) > maxLatency {
		t.Errorf("result: %v; expected at least %d with a p99 of at most %v", result, minCount, maxLatency)
	}
}

func TestHealthyClusterDelaysNeitherItsPeakNorABurst(t *testing.T) {
	t.Parallel()
	// Three regions have the longer delay. If a proxy hides their round trip, only the first seconds of the load wait.
	for _, test := range []struct {
		baseDelay, roundTrip, warmUp time.Duration
	}{
		{200 * time.Millisecond, 0, 0},
		{900 * time.Millisecond, 80 * time.Millisecond, 0},
		{900 * time.Millisecond, 0, 6 * time.Second},
	} {
		m := newReferenceModel(test.baseDelay)
		m.roundTrip = test.roundTrip
		t.Log(m.run(test.warmUp, peakLoad)["peak"])
		requireNoRefusal(t, m.run(3*time.Second, peakLoad)["peak"], blockInterval)
		for range 3 {
			for index := range 300 {
				m.submit("burst", "burst", index%len(m.controllers), 0)
			}
			results := m.run(time.Second, peakLoad)
			requireNoRefusal(t, results["peak"], blockInterval)
			requireNoRefusal(t, results["burst"], blockInterval)
		}
	}
}

func TestJudgesOfAMinuteThrottleNothing(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	m := newReferenceModel(200 * time.Millisecond)
	m.judgeTime = time.Minute
	heavy := modelLoad{team: "heavy", rate: 400, clientCount: 1}
	for _, result := range m.run(70*time.Second, modelLoad{team: "peak", rate: 1600, clientCount: 100}, heavy) {
		requireNoRefusal(t, result, 500*time.Millisecond)
	}
	if m.pendingCount < 100_000 {
		t.Errorf("%d proposals are pending, expected over 100,000", m.pendingCount)
	}
}

func TestConstantDelayIsNotOverload(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{600 * time.Millisecond, 1800 * time.Millisecond} {
		m := newReferenceModel(200 * time.Millisecond)
		m.run(5*time.Second, peakLoad)
		m.baseDelay = delay
		t.Log(m.run(10*time.Second, peakLoad)["peak"])
		requireNoRefusal(t, m.run(10*time.Second, peakLoad)["peak"], blockInterval)
	}
}

func TestRefusedBurstDoesNotTurnAConstantDelayIntoAnOverload(t *testing.T) {
	t.Parallel()
	m, steady := newClusterModel(
		16,
		4,
		5,
		1000,
		1600*time.Millisecond,
	), modelLoad{
		team:        "steady",
		rate:        500,
		clientCount: 20,
	}
	m.run(20*time.Second, steady)
	burst := m.run(tick, steady, modelLoad{team: "burst", rate: 25_000, clientCount: 1})["burst"]
	if burst.refusedCount == 0 {
		t.Errorf("the burst has the result %v, expected refusals", burst)
	}
	m.run(10*time.Second, steady)
	requireNoRefusal(t, m.run(10*time.Second, steady)["steady"], blockInterval)
}

func TestThreefoldOverloadKeepsTheThroughputWithShortQueues(t *testing.T) {
	t.Parallel()
	flood := modelLoad{team: "flood", rate: 2400, clientCount: 20}
	for baseDelay, maxLatency := range map[time.Duration]time.Duration{
		200 * time.Millisecond: 2 * time.Second, 900 * time.Millisecond: 3500 * time.Millisecond,
	} {
		t.Run(baseDelay.String(), func(t *testing.T) {
			t.Parallel()
			m := newSmallModel(baseDelay)
			t.Log(m.run(7*time.Second+5*baseDelay, flood)["flood"])
			requireGoodput(t, m.run(15*time.Second, flood)["flood"], 15*760, maxLatency)
			m.run(5*time.Second, smallPeakLoad)
			requireNoRefusal(t, m.run(2*time.Second, smallPeakLoad)["peak"], blockInterval)
		})
	}
}

func TestStallDuringAnOverloadLeavesNoLongerQueue(t *testing.T) {
	t.Parallel()
	m, flood := newSmallModel(200*time.Millisecond), modelLoad{team: "flood", rate: 1600, clientCount: 20}
	m.run(5*time.Second, flood)
	m.stalledUntil = m.now + 2*time.Second
	t.Log(m.run(5*time.Second, flood)["flood"])
	requireGoodput(t, m.run(5*time.Second, flood)["flood"], 5*760, 2*time.Second)
}

func TestBacklogOfAStallDrainsWithoutRefusals(t *testing.T) {
	t.Parallel()
	m := newSmallModel(200 * time.Millisecond)
	m.run(5*time.Second, smallPeakLoad)
	m.stalledUntil = m.now + 2*time.Second
	requireNoRefusal(t, m.run(6*time.Second, smallPeakLoad)["peak"], 4*time.Second)
	requireGoodput(t, m.run(2*time.Second, smallPeakLoad)["peak"], 700, time.Second)
}

// The delay rises without any pause, so at first it looks like a queue.
func TestWindowRecoversFromADelayThatItCannotRemove(t *testing.T) {
	t.Parallel()
	m, steady := newClusterModel(
		16,
		4,
		5,
		10_000,
		200*time.Millisecond,
	), modelLoad{
		team:        "steady",
		rate:        1000,
		clientCount: 20,
	}
	for ; m.baseDelay < 1500*time.Millisecond; m.baseDelay += 20 * time.Millisecond {
		m.run(tick, steady)
	}
	t.Log(m.run(40*time.Second, steady)["steady"])
	requireNoRefusal(t, m.run(5*time.Second, steady)["steady"], blockInterval)
}

func TestStallOfAllStorageDoesNotPostponeItsOwnRefusals(t *testing.T) {
	t.Parallel()
	m := newClusterModel(8, 4, 1, 1000, time.Hour)
	m.run(maxBaseDelay+maxUnconfirmedBaseDelay+2*tick, modelLoad{team: "steady", rate: 200, clientCount: 1})
	require.ErrorIs(t, m.controllers[0].CheckSubmission("other", 0, NoTimeout), ErrOverloaded)
}

func TestBurstOfManyClientsLeavesSteadyClientsTheirRate(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{1, 60} {
		t.Run(fmt.Sprint(clientCount), func(t *testing.T) {
			t.Parallel()
			m, steady := newClusterModel(
				16,
				1,
				12,
				300,
				200*time.Millisecond,
			), modelLoad{
				team:        "steady",
				rate:        100,
				clientCount: 20,
			}
			m.run(6*time.Second, steady)
			burst := modelLoad{team: "burst", rate: 900, clientCount: clientCount}
			result := m.run(10*time.Second, steady, burst)["steady"]
			if requireGoodput(t, result, 950, 800*time.Millisecond); result.refusedCount > 10 {
				t.Errorf("result: %v; expected at most 10 refusals", result)
			}
		})
	}
}

func TestCostlyProposalsTakeMoreOfTheWindow(t *testing.T) {
	t.Parallel()
	m := newClusterModel(16, 1, 12, 400, 200*time.Millisecond)
	loads := []modelLoad{
		{
			team:        "plain",
			rate:        1000,
			clientCount: 1,
		},
		{team: "costly", rate: 1000, clientCount: 1, evaluationBytes: 3 * costUnitBytes},
	}
	m.run(10*time.Second, loads...)
	results := m.run(10*time.Second, loads...)
	if t.Log(results); len(results["costly"].latencies) > len(results["plain"].latencies) {
		t.Errorf("the costly client has %v, expected fewer than the other's %v", results["costly"], results["plain"])
	}
	requireGoodput(t, results["plain"], 1000, 2500*time.Millisecond)
}
