package statesync

import (
	"testing"
	"time"
)

func TestOnePauseDoesNotThrottleRepairsButAFullLinkDoes(t *testing.T) {
	const duration = maxRepairTime + 100*time.Millisecond
	repair := NewShardRepair(Config{})
	finishGroup := func(startedAt time.Duration) {
		for range repair.maxOutstandingCount {
			repair.recordRepair(startedAt, startedAt+duration)
		}
	}
	if finishGroup(0); repair.maxOutstandingCount < shardRepairBatch {
		t.Errorf("maxOutstandingCount is %d after one pause, expected at least %d", repair.maxOutstandingCount, shardRepairBatch)
	}
	if finishGroup(duration); repair.maxOutstandingCount >= shardRepairBatch {
		t.Errorf("maxOutstandingCount is %d after two slow groups, expected less than %d", repair.maxOutstandingCount, shardRepairBatch)
	}
}
