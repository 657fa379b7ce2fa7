package mempool

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/environment"
)

const lateAge, promptAge = 400 * time.Millisecond, 300 * time.Millisecond

func newTestMonitor() *slowLeaderMonitor {
	return newSlowLeaderMonitor(700*time.Millisecond, 5)
}

// countReplacements feeds the monitor the ages in a cycle, and ends the term at each complaint.
func countReplacements(monitor *slowLeaderMonitor, duration time.Duration, ages ...time.Duration) (count int) {
	for sample := range int(duration / environment.MaintenanceInterval) {
		if monitor.recordSample(ages[sample%len(ages)]) {
			monitor.enterTerm()
			count++
		}
	}
	return count
}

func TestSlowLeaderReplacements(t *testing.T) {
	alwaysLate := []time.Duration{lateAge}
	for name, testCase := range map[string]struct {
		duration      time.Duration
		ages          []time.Duration
		expectedCount int
	}{
		"prompt":                       {time.Hour, []time.Duration{promptAge}, 0},
		"late for less than 2L":        {1200 * time.Millisecond, alwaysLate, 0},
		"late for 2L":                  {1400 * time.Millisecond, alwaysLate, 1},
		"late for a fifth of the time": {time.Hour, []time.Duration{lateAge, 0, 0, 0, 0}, 0},
		"late for half of the time":    {4 * time.Second, []time.Duration{lateAge, promptAge}, 1},
		"f+1 in a row":                 {10 * time.Minute, alwaysLate, 6},
		"then one in ten minutes":      {35 * time.Minute, alwaysLate, 9},
	} {
		if count := countReplacements(newTestMonitor(), testCase.duration, testCase.ages...); count != testCase.expectedCount {
			t.Errorf("%s: %d replacements, expected %d", name, count, testCase.expectedCount)
		}
	}
}

func TestFaultyLeadersCannotRaiseTheAgeLimit(t *testing.T) {
	monitor := newTestMonitor()
	countReplacements(monitor, time.Minute, lateAge)
	monitor.enterTerm()
	if count := countReplacements(monitor, 7*time.Second, 3*lateAge); count != 5 {
		t.Errorf("%d replacements of f leaders at three times the network's ballot age, expected 5", count)
	}
	if limit := monitor.getAgeLimit(); limit != 2*lateAge {
		t.Errorf("the age limit is %v, expected %v", limit, 2*lateAge)
	}
}
