package evidence

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/load"
)

func TestSmallMessagesPassALargeOneWithinTheirBudget(t *testing.T) {
	t.Parallel()
	var chooser laneChooser
	const bulk, ordering = runloop.LaneBulk, runloop.LaneOrdering
	now := time.Second
	for index, step := range []struct {
		delay        time.Duration
		size, count  int
		expectedLane runloop.Lane
	}{
		{0, 100, 1, bulk},
		{0, load.MinLargeBundleBytes, 1, bulk},
		{0, maxBypassBytes + 1, 1, bulk},
		{0, maxBypassBytes, bypassBytesPerSecond / maxBypassBytes, ordering},
		{0, 100, 1, bulk},
		{time.Millisecond, 100, 1, ordering},
		{blockedLaneTime, 100, 1, bulk},
	} {
		now += step.delay
		for range step.count {
			if lane := chooser.chooseLane(step.size, now); lane != step.expectedLane {
				t.Fatalf("step %d: %d bytes take lane %d, expected %d", index, step.size, lane, step.expectedLane)
			}
		}
	}
}
