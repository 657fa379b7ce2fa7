package load

import (
	"testing"
	"time"
)

func TestFirstOwnPermitBoundsTheDelayOfTheOtherIngresses(t *testing.T) {
	t.Parallel()
	const clusterDelay = 240 * time.Millisecond
	for delay, expected := range map[time.Duration]time.Duration{
		clusterDelay / 2: clusterDelay / 2, 2 * clusterDelay: clusterDelay, 6 * clusterDelay: 2 * clusterDelay,
	} {
		var delays delayEstimator
		delays.update(windowSample{interval: tick, clusterDelay: clusterDelay}, true, false)
		if delays.recordPermit(delay, 1); delays.base != expected || delays.usual != expected {
			t.Errorf("after a permit of %v, base is %v and usual %v, expected %v",
				delay, delays.base, delays.usual, expected)
		}
	}
}

func TestCatchUpDoesNotLowerAMeasuredDelay(t *testing.T) {
	t.Parallel()
	var delays delayEstimator
	delays.recordPermit(tick, 1)
	for range 100 {
		delays.update(windowSample{interval: tick, clusterDelay: time.Millisecond}, true, false)
	}
	if delays.base != tick || delays.usual != tick {
		t.Errorf("base is %v and usual %v, expected %v", delays.base, delays.usual, tick)
	}
}
