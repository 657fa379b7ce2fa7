package mempool

import (
	"testing"
	"time"
)

func TestRoundRateFollowsTheLoad(t *testing.T) {
	const blockInterval = 20 * time.Millisecond
	for _, testCase := range []struct{ validatorCount, attemptRate, expectedBlockRate int }{
		{64, 100, 12}, {64, 1000, 30}, {64, 3000, 50}, {16, 100, 50},
	} {
		pacer := newRoundPacer(testCase.validatorCount, blockInterval, 700*time.Millisecond)
		var now time.Duration
		for blockCount := range 1000 {
			interval := pacer.getInterval()
			if blockCount < 8 && interval != blockInterval {
				t.Fatalf("block %d after an idle period has the interval %v, expected %v", blockCount, interval, blockInterval)
			}
			now += interval
			pacer.recordBlock(now, int(interval.Seconds()*float64(testCase.attemptRate)+0.5))
		}
		if blockRate := int(1/pacer.getInterval().Seconds() + 0.5); blockRate != testCase.expectedBlockRate {
			t.Errorf("%+v: %d blocks/s", testCase, blockRate)
		}
	}
}
