package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestClientAvoidsSlowIngressUntilItsExcessDecays(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), answerHonestly, answerHonestly, answerHonestly, answerHonestly)
	endpoints := c.pool.listEndpoints()
	slow := endpoints[0]
	for range 32 {
		for _, target := range endpoints {
			latency := 100 * time.Millisecond
			if target == slow {
				latency = 150 * time.Millisecond
			}
			c.pool.recordLatency(target, latency, time.Now())
		}
	}
	if counts := countIngresses(c, 2*batchSize); !slices.Equal(counts, []int{0, batchSize, batchSize, 0}) {
		t.Errorf("the ingresses got %d submissions, expected none for the slow first one", counts)
	}
	if later := time.Now().Add(3 * excessHalfLife); slow.excess.isSlow(later) {
		t.Errorf("the excess is still %.2f after three half-lives", slow.excess.getFraction(later))
	}
}

func TestTrialIntervalDoublesUntilARequestSucceeds(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), answerHonestly, answerHonestly, answerHonestly)
	endpoints := c.pool.listEndpoints()
	target := endpoints[0]
	var intervals []time.Duration
	for range 6 {
		c.pool.openCircuit(target)
		intervals = append(intervals, time.Until(target.openUntil).Round(minTrialInterval)/time.Second)
		target.openUntil = time.Now()
		for range endpoints {
			c.pool.acquireIngress(t.Context())
		}
	}
	if expected := []time.Duration{2, 4, 8, 16, 32, 32}; !slices.Equal(intervals, expected) {
		t.Errorf("intervals are %d s, expected %d s", intervals, expected)
	}
	if c.pool.openCircuit(endpoints[1]); target.getNextTrialInterval(endpoints) != minTrialInterval {
		t.Errorf("with 2 of 3 endpoints suspect, the interval is %v, expected %v", target.getNextTrialInterval(endpoints), minTrialInterval)
	}
	c.pool.closeCircuit(target)
	if c.pool.openCircuit(target); time.Until(target.openUntil) > minTrialInterval {
		t.Errorf("a recovered endpoint is avoided for %v, expected at most %v", time.Until(target.openUntil), minTrialInterval)
	}
}

func TestLookupAsksTheReadSourceFirstAndFailsOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, validators := newInProcessCluster(newMockLog("a"), answerHonestly, failWith(connect.CodeUnavailable), answerHonestly)
		for _, index := range []int{2, 2, 1} {
			c.pool.recordLookup(c.pool.listEndpoints()[index], 0, time.Now())
			_, err := c.GetByIndex(newContext(t, testTimeout), 0)
			require.NoError(t, err)
		}
		for index, expected := range []int64{1, 1, 2} {
			if count := validators[index].requestCount.Load(); count != expected {
				t.Errorf("validator %d received %d requests, expected %d", index, count, expected)
			}
		}
	})
}

func TestReadSourceIsDroppedWhenSlowSuspectOrOld(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), answerHonestly)
	target, now := c.pool.listEndpoints()[0], time.Now()
	for name, invalidate := range map[string]func(){
		"slow":    func() { c.pool.recordLookup(target, 2*maxReadSourceLatency, now) },
		"suspect": func() { c.pool.openCircuit(target) },
		"old":     func() { c.pool.readSource.selectedAt = now.Add(-readSourceLifetime) },
	} {
		c.pool.closeCircuit(target)
		if c.pool.recordLookup(target, 0, now); c.pool.getReadSource(now) != target {
			t.Fatalf("%s: a prompt answer did not make its endpoint the read source", name)
		}
		if invalidate(); c.pool.getReadSource(now) != nil {
			t.Errorf("%s: the endpoint is still the read source", name)
		}
	}
}
