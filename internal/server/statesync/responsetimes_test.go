package statesync

import (
	"testing"
	"time"
)

func TestTransferTimeoutRisesOnlyWithLateResponsesOfMoreThanFPeers(t *testing.T) {
	const byzantineCount, lateTime = 1, 5 * time.Second
	var times responseTimes
	checkTimeout := func(expected time.Duration) {
		t.Helper()
		if actual := times.getTimeout(byzantineCount); actual != expected {
			t.Errorf("the timeout is %v, expected %v", actual, expected)
		}
	}
	for peer := range 3 {
		times.recordTimeout(overdueRequest{id: uint64(peer), peer: peer})
	}
	times.recordLate(0, 0, lateTime)
	times.recordLate(1, 0, lateTime)
	checkTimeout(minTransferTimeout)
	times.recordLate(1, 1, lateTime)
	times.recordAccepted(lateTime)
	checkTimeout(2 * lateTime)
	for range 3 {
		times.recordAccepted(time.Millisecond)
	}
	checkTimeout(minTransferTimeout)
}
