package load

import (
	"testing"
	"time"
)

func TestSlidingSumCoversItsDurationWithBoundedSamples(t *testing.T) {
	t.Parallel()
	var sum slidingSum
	var now time.Duration
	for ; now < 3*maxSumAge; now += time.Millisecond {
		sum.addAmount(2, now)
	}
	for duration, expected := range map[time.Duration]int{0: 0, time.Second: 2000, 10 * time.Second: 20_000} {
		if actual := sum.sumSince(now - duration); actual != expected {
			t.Errorf("the sum of the last %v is %d, expected %d", duration, actual, expected)
		}
	}
	if maxCount := int(maxSumAge/sumResolution) + 1; len(sum.samples) > maxCount {
		t.Errorf("there are %d samples, expected at most %d", len(sum.samples), maxCount)
	}
}
