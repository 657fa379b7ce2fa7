package load

import (
	"testing"
	"time"
)

// These tests also count the seconds that follow a change of the load or the delay.

var steadyLoad = modelLoad{team: "steady", rate: 500, clientCount: 20}

// newWarmModel has five ingresses, which have carried steadyLoad for 20 s.
func newWarmModel(capacity int, baseDelay time.Duration) *clusterModel {
	m := newClusterModel(16, 4, 5, capacity, baseDelay)
	m.run(20*time.Second, steadyLoad)
	return m
}

func TestStepOfTheDelayRefusesNothingAtHalfOfTheCapacity(t *testing.T) {
	t.Parallel()
	m := newWarmModel(1000, tick)
	m.baseDelay = 1600 * time.Millisecond
	requireNoRefusal(t, m.run(30*time.Second, steadyLoad)["steady"], maxBurstWaitTime)
}

func TestBurstAtAStepOfTheDelayCausesNoMoreRefusalsThanItsSize(t *testing.T) {
	t.Parallel()
	const burstSize = 1000
	m := newWarmModel(1000, tick)
	m.baseDelay = 1600 * time.Millisecond
	m.run(tick, steadyLoad)
	for index := range burstSize {
		m.submit("steady", "burst", index%len(m.controllers), 0)
	}
	result := m.run(30*time.Second, steadyLoad)["steady"]
	if t.Log(result); result.refusedCount > burstSize {
		t.Errorf("result: %v; expected at most %d refusals", result, burstSize)
	}
}

func TestFivefoldOverloadKeepsTheThroughput(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		capacity, minRate                   int
		warmUpDelay, floodDelay, maxLatency time.Duration
	}{
		"near validators":    {1000, 950, tick, tick, 2 * time.Second},
		"a longer delay too": {1000, 400, tick, time.Second, 3500 * time.Millisecond},
		"distant validators": {2000, 1900, 3 * tick, 3 * tick, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newWarmModel(test.capacity, test.warmUpDelay)
			m.baseDelay = test.floodDelay
			flood := modelLoad{team: "flood", rate: 5 * test.capacity, clientCount: 20}
			m.run(10*time.Second, flood)
			requireGoodput(t, m.run(20*time.Second, flood)["flood"], 20*test.minRate, test.maxLatency)
		})
	}
}
