package consensus

import (
	"testing"
	"time"
)

func TestFetchWindowSettlesBelowTheTimeoutOfEachLink(t *testing.T) {
	const timeout, roundTrip = 700 * time.Millisecond, 50 * time.Millisecond
	for _, bytesPerSecond := range []uint64{30_000, 125_000, 1_250_000, 12_500_000} {
		var window fetchWindow
		getResponseTime := func() time.Duration {
			return roundTrip + time.Duration(window.getMaxBytes()*uint64(time.Second)/bytesPerSecond)
		}
		for range 4 {
			window.recordResponse(8, window.getMaxBytes(), getResponseTime(), timeout)
		}
		if responseTime := getResponseTime(); responseTime > timeout || responseTime < timeout/2 && window.getMaxBytes() < MaxPayloadBytes {
			t.Errorf("at %d bytes/s, a request for %d bytes takes %v", bytesPerSecond, window.getMaxBytes(), responseTime)
		}
	}
}

func TestLateLargeBlockExtendsOnlyTheNextTimeout(t *testing.T) {
	var window fetchWindow
	if window.recordResponse(1, 1<<20, 4*time.Second, time.Second); window.largeBlockTimeout != 8*time.Second {
		t.Errorf("the timeout is %v after a late large block, expected 8s", window.largeBlockTimeout)
	}
	if window.recordResponse(1, 1000, time.Millisecond, time.Second); window.largeBlockTimeout != 0 {
		t.Errorf("the timeout is %v after a timely response, expected none", window.largeBlockTimeout)
	}
}
