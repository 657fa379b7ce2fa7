package load

import (
	"testing"
	"time"
)

func TestDecisionTimerAddsTheOuterRoundsAndIgnoresUnknownBlocks(t *testing.T) {
	t.Parallel()
	const round, lastHeight = 10 * time.Millisecond, 3 * timedBlockCount
	var timer DecisionTimer
	for height := range uint64(lastHeight + 1) {
		timer.RecordBlock(height, time.Duration(height)*round)
	}
	for _, blockCount := range []uint64{0, 5, 7, timedBlockCount + 5} {
		timer.RecordDecision(lastHeight - blockCount)
	}
	for _, expected := range []time.Duration{10 * round, 0} {
		if mean := timer.TakeMean(); mean != expected {
			t.Errorf("the mean is %v, expected %v", mean, expected)
		}
	}
}
