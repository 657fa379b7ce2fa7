package voting

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// delayRecorder records the delay of the last timer, which never fires.
type delayRecorder struct {
	runloop.Scheduler
	delay time.Duration
}

func (r *delayRecorder) RunAfter(delay time.Duration, _ func()) { r.delay = delay }

func TestVoteWaitsForVerdictsForAQuarterOfTheRound(t *testing.T) {
	for _, testCase := range []struct{ roundMs, judgeMs, expectedMs int64 }{
		{12, 2, 8}, {12, 9, 0}, {40, 9, 10}, {1000, 8, 25}, {1000, 30, 0},
	} {
		recorder, hasVoted := &delayRecorder{}, false
		delay := voteDelay{scheduler: recorder, roundTime: time.Duration(testCase.roundMs) * time.Millisecond, judgeTime: time.Duration(testCase.judgeMs) * time.Millisecond}
		endWork := delay.beginWork()
		delay.runAfterWork(func() { hasVoted = true })
		if recorder.delay.Milliseconds() != testCase.expectedMs || hasVoted != (testCase.expectedMs == 0) {
			t.Errorf("round of %d ms, judge of %d ms: the limit is %v and hasVoted %t, expected %d ms", testCase.roundMs, testCase.judgeMs, recorder.delay, hasVoted, testCase.expectedMs)
		}
		if endWork(); !hasVoted {
			t.Errorf("round of %d ms, judge of %d ms: no vote after the last verdict", testCase.roundMs, testCase.judgeMs)
		}
	}
}
