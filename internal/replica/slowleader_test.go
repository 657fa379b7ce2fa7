package replica

import (
	"testing"
	"time"
)

const testLeaderTimeout = 700 * time.Millisecond

// countReplacements feeds the monitor the ages in a cycle, and ends the term at each complaint.
func countReplacements(monitor *slowLeaderMonitor, duration time.Duration, ages ...time.Duration) (count int) {
	for sample := range int(duration / maintenanceInterval) {
		now := time.Duration(sample) * maintenanceInterval
		if monitor.recordSample(ages[sample%len(ages)]); monitor.shouldComplain(now) {
			monitor.enterTerm(now)
			count++
		}
	}
	return count
}

func TestSlowLeaderReplacements(t *testing.T) {
	const late, prompt = 400 * time.Millisecond, 300 * time.Millisecond
	for name, testCase := range map[string]struct {
		duration      time.Duration
		ages          []time.Duration
		expectedCount int
	}{
		"prompt":                        {time.Hour, []time.Duration{prompt}, 0},
		"late for less than 2L":         {1200 * time.Millisecond, []time.Duration{late}, 0},
		"late for 2L":                   {1400 * time.Millisecond, []time.Duration{late}, 1},
		"late for a fifth of the time":  {time.Hour, []time.Duration{late, prompt, prompt, prompt, prompt}, 0},
		"late for half of the time":     {4 * time.Second, []time.Duration{late, prompt}, 1},
		"f+1 in a row":                  {time.Minute, []time.Duration{late}, 6},
		"then one in each later minute": {10 * time.Minute, []time.Duration{late}, 15},
	} {
		if count := countReplacements(newSlowLeaderMonitor(testLeaderTimeout, 5), testCase.duration, testCase.ages...); count != testCase.expectedCount {
			t.Errorf("%s: %d replacements, expected %d", name, count, testCase.expectedCount)
		}
	}
}

func TestOtherLeaderChangesCostNoBudget(t *testing.T) {
	monitor := newSlowLeaderMonitor(testLeaderTimeout, 5)
	for range 20 {
		monitor.recordSample(time.Second)
		monitor.enterTerm(0)
	}
	if count := countReplacements(monitor, time.Minute, time.Second); count != 6 {
		t.Errorf("%d replacements, expected 6", count)
	}
}
