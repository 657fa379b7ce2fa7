package client

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestBurstEndsAtItsLimits(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), answerHonestly, answerHonestly, answerHonestly, answerHonestly)
	for range minBurstConcurrency {
		require.NoError(t, c.pool.window.acquire(t.Context()))
	}
	for name, testCase := range map[string]struct {
		bundleBytes  uint64
		age          time.Duration
		isEligible   bool
		expectedSize int
		latency      time.Duration
	}{
		"count":        {1, -time.Hour, true, maxBurstSize, baseBurstLatency},
		"slow cluster": {1, -time.Hour, true, maxBurstScale * maxBurstSize, time.Minute},
		"bytes":        {maxBurstBytes / 3, -time.Hour, true, 3, 0},
		"time":         {1, maxBurstTime, true, 1, 0},
		"ineligible":   {1, -time.Hour, false, 1, 0},
	} {
		c.pool.burst, c.pool.meanLatency = burst{}, float64(testCase.latency)
		ingress, size := c.pool.selectIngress(testCase.bundleBytes), 1
		c.pool.burst.startedAt = time.Now().Add(-testCase.age)
		for c.pool.joinBurst(testCase.bundleBytes, func(*endpoint) bool { return testCase.isEligible }) == ingress {
			size++
		}
		if size != testCase.expectedSize {
			t.Errorf("%s: burst has %d submissions, expected %d", name, size, testCase.expectedSize)
		}
	}
}
