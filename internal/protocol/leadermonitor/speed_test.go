package leadermonitor

import (
	"testing"
	"time"
)

func TestLeaderOnASlowProcessorResignsForAFastOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		workTimes, shares []float64
		expectedCount     int
		maxPollCount      int
	}{
		"equal processors":            {[]float64{55, 50, 50, 50, 50, 50, 50}, nil, 0, 1},
		"a slow one":                  {[]float64{70, 50, 50, 50, 50, 50, 50}, nil, 1, 1},
		"two slow successors":         {[]float64{70, 70, 70, 50, 50, 50, 50}, nil, 1, 1},
		"three slow successors":       {[]float64{70, 70, 70, 70, 50, 50, 50}, nil, 0, 7},
		"a successor that lies":       {[]float64{50, 1, 50, 50, 50, 50, 50}, nil, 0, 1},
		"successors without a report": {[]float64{70, 0, 0, 0, 0, 0, 0}, nil, 0, 1},
		"fast successors lose time":   {[]float64{70, 50, 50, 50, 50, 50, 50}, []float64{0, 0.3, 0.3, 0.3}, 0, 7},
		"slow successors lose none":   {[]float64{50, 70, 70, 70, 50, 50, 50}, []float64{0.2}, 0, 7},
	} {
		c := newHandoverCluster(test.shares...)
		c.now = time.Second
		for _, handover := range c.handovers[1:] {
			handover.RecordLoss(c.now-lossWindow/2, c.getShare(handover.self))
		}
		for validator, workTime := range test.workTimes {
			c.handovers[validator].RecordWorkTime(time.Duration(workTime) * time.Microsecond)
		}
		if c.runFor(40 * time.Second); c.resignationCount != test.expectedCount || c.pollCount > test.maxPollCount {
			t.Errorf("%s: the leader resigned %d times after %d polls, expected %d after at most %d",
				name, c.resignationCount, c.pollCount, test.expectedCount, test.maxPollCount)
		}
	}
}
