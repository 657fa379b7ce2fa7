package load

import (
	"slices"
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

// New connections make the first decisions slow, and clients without a hint prefer a few ingresses.
func TestIdleDistantClusterAdmitsItsPeakAtOnce(t *testing.T) {
	t.Parallel()
	m := newReferenceModel(900 * time.Millisecond)
	m.roundTrip = 80 * time.Millisecond
	for _, delayMs := range []time.Duration{900, 1500, 1400, 1400, 1200, 1100, 1000, 900, 900} {
		m.baseDelay = delayMs * time.Millisecond
		for range time.Second / blockInterval {
			m.submit("peak", "busiest", 0, 0)
			m.submit("peak", "busiest", m.random.IntN(2), 0)
			requireNoWait(t, m.run(blockInterval, modelLoad{team: "peak", rate: 1600, clientCount: 100})["peak"])
		}
	}
}

func requireNoWait(t *testing.T, result *modelResult) {
	t.Helper()
	if result.refusedCount > 0 || result.maxWait > blockInterval {
		t.Fatalf("result: %v; expected no refusal and no wait", result)
	}
}

func TestOnsetOfAFloodIsAnsweredPromptly(t *testing.T) {
	t.Parallel()
	m := newReferenceModel(150 * time.Millisecond)
	result := m.run(6*time.Second, modelLoad{team: "flood", rate: 12_000, clientCount: 100})["flood"]
	slices.Sort(result.refusalDelays)
	if delay := result.refusalDelays[len(result.refusalDelays)*99/100]; delay > 2*time.Second {
		t.Errorf("the refusals have a p99 of %v, expected at most 2s", delay)
	}
	requireGoodput(t, result, 6*3600, 2500*time.Millisecond)
}
