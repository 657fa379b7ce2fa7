package capacity

import (
	"math"
	"testing"
	"time"
)

// Two validators store 1 GB of shards a month each, in one segment a day, for 12 months. Shards are cold after 2.
func TestEachPriceAppliesToItsQuantity(t *testing.T) {
	t.Parallel()
	const month, coldSegmentMonths = secondsPerMonth * time.Second, 50 * secondsPerMonth / secondsPerDay
	for name, test := range map[string]struct {
		prices   Prices
		expected float64
	}{
		"storage":      {Prices{Storage: 1}, 2 * (12*12 - 10*10) / 2},
		"cold storage": {Prices{ColdStorage: 1}, 2 * 10 * 10 / 2},
		"retrieval":    {Prices{Retrieval: 1}, 2 * 10 * 10 / 2 / 5},
		"transition":   {Prices{Transition: 1000}, 2 * 10 * secondsPerMonth / secondsPerDay},
		"cold read": {
			Prices{ColdRead: 1000}, 2 * (10*secondsPerMonth*coldProbesPerSecond +
				coldSegmentMonths/5*(1+22*3*9.0/8/32)),
		},
	} {
		model := costModel{
			Options: Options{ValidatorCount: 2, ColdAge: 2 * month, ColdScrubInterval: 5 * month,
				Prices: test.prices},
			shardBytesPerSecond: 1e9 / secondsPerMonth, segmentsPerSecond: 1.0 / secondsPerDay, dataShardCount: 22,
		}
		if cost := model.getTotalCost(12 * secondsPerMonth); math.Abs(cost.Total/test.expected-1) > 0.005 {
			t.Errorf("the cost of %s is %+v, expected a total of %.2f", name, cost, test.expected)
		}
	}
}
