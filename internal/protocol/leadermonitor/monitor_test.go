package leadermonitor

import (
	"slices"
	"testing"
	"time"
)

const (
	lateAge, promptAge = 400 * time.Millisecond, 300 * time.Millisecond
	tickInterval       = 25 * time.Millisecond
)

type harness struct {
	*Monitor
	elapsed time.Duration
	isIdle  bool
}

func newHarness() *harness { return &harness{Monitor: New(64, 5, 700*time.Millisecond, time.Second)} }

func (h *harness) runTick(ballots ...OwnBallot) Actions {
	h.elapsed += tickInterval
	return h.Tick(h.elapsed, slices.Values(ballots), 0, 0, h.isIdle)
}

// countReplacements feeds the monitor the ages of unfinalized ballots in a cycle, and ends the term at each complaint.
func (h *harness) countReplacements(duration time.Duration, ages ...time.Duration) (count int) {
	for sample := range int(duration / tickInterval) {
		sentAt := h.GetTimestamp(h.elapsed + tickInterval - ages[sample%len(ages)])
		if h.runTick(OwnBallot{SentAt: sentAt, HasContent: true, IsExecuted: true}).ShouldComplain {
			h.EnterTerm(h.elapsed)
			count++
		}
	}
	return count
}

// measureDelay returns the time until isDone accepts the actions, or a minute.
func (h *harness) measureDelay(blockInterval time.Duration, isFull bool, isDone func(Actions) bool, ballots ...OwnBallot) time.Duration {
	startedAt := h.elapsed
	for h.elapsed < startedAt+time.Minute && !isDone(h.runTick(ballots...)) {
		if (h.elapsed-startedAt)%blockInterval == 0 {
			h.RecordBlock(0, isFull)
		}
	}
	return h.elapsed - startedAt
}

func TestSlowLeaderReplacements(t *testing.T) {
	alwaysLate := []time.Duration{lateAge}
	for name, testCase := range map[string]struct {
		duration      time.Duration
		ages          []time.Duration
		expectedCount int
	}{
		"prompt":                       {time.Hour, []time.Duration{promptAge}, 0},
		"late for less than 5L/7":      {475 * time.Millisecond, alwaysLate, 0},
		"late for 5L/7":                {500 * time.Millisecond, alwaysLate, 1},
		"late for a fifth of the time": {time.Hour, []time.Duration{lateAge, 0, 0, 0, 0}, 0},
		"late for half of the time":    {1500 * time.Millisecond, []time.Duration{lateAge, promptAge}, 1},
		"f+1 in a row":                 {10 * time.Minute, alwaysLate, 6},
		"then one in ten minutes":      {35 * time.Minute, alwaysLate, 9},
	} {
		if count := newHarness().countReplacements(testCase.duration, testCase.ages...); count != testCase.expectedCount {
			t.Errorf("%s: %d replacements, expected %d", name, count, testCase.expectedCount)
		}
	}
}

func TestFaultyLeadersCannotRaiseTheAgeLimit(t *testing.T) {
	h := newHarness()
	h.countReplacements(time.Minute, lateAge)
	h.EnterTerm(h.elapsed)
	if count := h.countReplacements(2500*time.Millisecond, 3*lateAge); count != 5 {
		t.Errorf("%d replacements of f leaders at three times the network's ballot age, expected 5", count)
	}
	if count := h.countReplacements(500*time.Millisecond, 2*lateAge+time.Millisecond); count != 1 {
		t.Errorf("%d replacements just above twice the network's ballot age, expected 1", count)
	}
}

func TestLocalSlownessCausesNoComplaint(t *testing.T) {
	for name, record := range map[string]func(*harness){
		"sync":      func(h *harness) { h.RecordSync(30 * time.Millisecond) },
		"execution": func(h *harness) { h.RecordBlock(60*time.Millisecond, false) },
	} {
		h := newHarness()
		record(h)
		if count := h.countReplacements(time.Minute, lateAge); count != 0 {
			t.Errorf("slow %s: %d replacements, expected 0", name, count)
		}
	}
}

func TestOmittedBallotIsPublished(t *testing.T) {
	for name, testCase := range map[string]struct {
		ballot        OwnBallot
		blockInterval time.Duration
		isFull        bool
		expectedDelay time.Duration
	}{
		"fast rounds":             {OwnBallot{HasContent: true}, tickInterval, false, 325 * time.Millisecond},
		"slow rounds":             {OwnBallot{HasContent: true}, 125 * time.Millisecond, false, 525 * time.Millisecond},
		"no rounds":               {OwnBallot{HasContent: true}, time.Hour, false, 625 * time.Millisecond},
		"full blocks":             {OwnBallot{HasContent: true}, tickInterval, true, 625 * time.Millisecond},
		"after an overdue ballot": {OwnBallot{HasContent: true, QueueTime: lateAge}, tickInterval, false, 125 * time.Millisecond},
		"heartbeat":               {OwnBallot{}, time.Second, false, 1625 * time.Millisecond},
		"executed":                {OwnBallot{IsExecuted: true}, tickInterval, false, time.Minute},
	} {
		delay := newHarness().measureDelay(testCase.blockInterval, testCase.isFull, func(actions Actions) bool { return actions.ShouldPublish }, testCase.ballot)
		if delay != testCase.expectedDelay {
			t.Errorf("%s: published after %v, expected %v", name, delay, testCase.expectedDelay)
		}
	}
}

func TestOverdueBallotIsOfferedToEachLeaderBeforeTheComplaint(t *testing.T) {
	const author = 7
	isOffered := func(actions Actions) bool { return actions.Offers.Contains(author) }
	hasComplained := func(actions Actions) bool { return actions.ShouldComplain }
	h := newHarness()
	h.StartTimer(0, author, false)
	for range 2 {
		offerDelay, complaintDelay := h.measureDelay(tickInterval, false, isOffered), h.measureDelay(tickInterval, false, hasComplained)
		if offerDelay != 100*time.Millisecond || complaintDelay != 325*time.Millisecond {
			t.Errorf("offer after %v and complaint after another %v, expected 100ms and 325ms", offerDelay, complaintDelay)
		}
		h.EnterTerm(h.elapsed)
	}
	h.StopTimer(author)
	if delay := h.measureDelay(tickInterval, false, hasComplained); delay != time.Minute {
		t.Errorf("complaint %v after StopTimer, expected none", delay)
	}
}

func TestIdleLeaderHasNoTimeForASlowRound(t *testing.T) {
	h := newHarness()
	h.isIdle = true
	if delay := h.measureDelay(time.Hour, false, func(actions Actions) bool { return actions.ShouldPublish }, OwnBallot{HasContent: true}); delay != 325*time.Millisecond {
		t.Errorf("published after %v, expected 325ms", delay)
	}
}

func TestFullBlocksExcuseOnlyADeferrableOverdueBallot(t *testing.T) {
	for isDeferrable, expectedDelay := range map[bool]time.Duration{false: 425 * time.Millisecond, true: 1325 * time.Millisecond} {
		h := newHarness()
		h.StartTimer(0, 7, isDeferrable)
		if delay := h.measureDelay(tickInterval, true, func(actions Actions) bool { return actions.ShouldComplain }); delay != expectedDelay {
			t.Errorf("isDeferrable %t: complaint after %v, expected %v", isDeferrable, delay, expectedDelay)
		}
	}
}

func TestSecondOverdueBallotOfAVictimIsOfferedAtOnce(t *testing.T) {
	const author = 7
	h := newHarness()
	for _, expectedDelay := range []time.Duration{100 * time.Millisecond, tickInterval} {
		h.StartTimer(h.elapsed, author, false)
		if delay := h.measureDelay(tickInterval, false, func(actions Actions) bool { return actions.Offers.Contains(author) }); delay != expectedDelay {
			t.Errorf("offer after %v, expected %v", delay, expectedDelay)
		}
		h.StopTimer(author)
	}
}

func TestAllowanceForASlowNetworkEndsWithItsRoundTrips(t *testing.T) {
	const liarCount = 5
	h := newHarness()
	recordRoundTrips := func(honest, lying time.Duration) {
		for peer := range 64 {
			h.RecordRoundTrip(peer, honest)
		}
		for answer := range 100 {
			h.RecordRoundTrip(answer%liarCount, lying)
		}
	}
	recordRoundTrips(150*time.Millisecond, time.Hour)
	h.countReplacements(time.Minute, lateAge)
	recordRoundTrips(100*time.Millisecond, 0)
	if count := h.countReplacements(time.Minute, lateAge); count != 0 {
		t.Errorf("%d replacements while the network is slow, expected 0", count)
	}
	recordRoundTrips(2*time.Millisecond, time.Hour)
	if count := h.countReplacements(500*time.Millisecond, lateAge); count != 1 {
		t.Errorf("%d replacements after the network has recovered, expected 1", count)
	}
}
