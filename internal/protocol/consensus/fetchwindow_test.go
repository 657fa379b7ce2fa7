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
			window.recordResponse(0, 8, window.getMaxBytes(), getResponseTime(), timeout)
		}
		if responseTime := getResponseTime(); responseTime > timeout || responseTime < timeout/2 && window.getMaxBytes() < MaxPayloadBytes {
			t.Errorf("at %d bytes/s, a request for %d bytes takes %v", bytesPerSecond, window.getMaxBytes(), responseTime)
		}
	}
}

func TestLateLargeBlockExtendsOnlyTheNextTimeout(t *testing.T) {
	var window fetchWindow
	if window.recordResponse(0, 1, 1<<20, 4*time.Second, time.Second); window.getTimeout(time.Second, 0) != 8*time.Second {
		t.Errorf("the timeout is %v after a late large block, expected 8s", window.getTimeout(time.Second, 0))
	}
	if window.recordResponse(0, 1, 1000, time.Millisecond, time.Second); window.getTimeout(time.Second, 0) != time.Second {
		t.Errorf("the timeout is %v after a timely response, expected 1s", window.getTimeout(time.Second, 0))
	}
}

func TestLiarsCannotExtendTheFetchTimeout(t *testing.T) {
	const byzantineCount = 2
	var window fetchWindow
	for _, liar := range []int{0, 1, 0, 1} {
		window.recordResponse(liar, 1, 1<<20, time.Minute, time.Second)
	}
	if timeout := window.getTimeout(time.Second, byzantineCount); timeout != time.Second {
		t.Errorf("the timeout is %v after the responses of %d peers, expected 1s", timeout, byzantineCount)
	}
	window.recordResponse(2, 1, 1<<20, 2*time.Second, time.Second)
	if timeout := window.getTimeout(time.Second, byzantineCount); timeout != 4*time.Second {
		t.Errorf("the timeout is %v after an honest response of 2s, expected 4s", timeout)
	}
}
