package replica

import (
	"slices"
	"testing"
	"time"
)

// scriptedHost is a replica whose log is busy until a test changes its state.
type scriptedHost struct {
	readState
	queue            readQueue
	executedSequence uint64
	heartbeatCount   int
	polls            []func(bool)
	timers           []func()
	results          []Freshness
}

func newScriptedHost() *scriptedHost {
	h := &scriptedHost{readState: readState{now: time.Hour, signedSequence: 7, expectsBlock: true}}
	h.executeBlock(6, 1)
	return h
}

func (h *scriptedHost) getReadState() readState               { return h.readState }
func (h *scriptedHost) hasPassedBarrier(sequence uint64) bool { return h.executedSequence > sequence }
func (h *scriptedHost) requestHeartbeat()                     { h.heartbeatCount++ }
func (h *scriptedHost) PollConfiguration(done func(bool))     { h.polls = append(h.polls, done) }
func (h *scriptedHost) runAfter(_ time.Duration, run func())  { h.timers = append(h.timers, run) }

func (h *scriptedHost) addRead() {
	h.queue.addRead(h, func(result Freshness) { h.results = append(h.results, result) })
}

func (h *scriptedHost) executeBlock(sequence, entryCount uint64) {
	h.executedSequence, h.logSize, h.stallDuration = sequence, h.logSize+entryCount, 0
	h.queue.releaseReads(h)
}

// runFor finalizes no block.
func (h *scriptedHost) runFor(duration time.Duration) {
	for ; duration > 0; duration -= readCheckInterval {
		h.now, h.stallDuration = h.now+readCheckInterval, h.stallDuration+readCheckInterval
		timers := h.timers
		h.timers = nil
		for _, run := range timers {
			run()
		}
	}
}

func (h *scriptedHost) requireState(t *testing.T, pollCount int, results ...Freshness) {
	t.Helper()
	if len(h.polls) != pollCount || !slices.Equal(h.results, results) {
		t.Fatalf(
			"%d reads poll and the results are %v, expected %d and %v",
			len(h.polls),
			h.results,
			pollCount,
			results,
		)
	}
}

func TestReadOfABusyLogAwaitsABallotThatIsSignedLater(t *testing.T) {
	h := newScriptedHost()
	h.addRead()
	h.signedSequence = 8
	h.addRead()
	if h.heartbeatCount != 2 || len(h.timers) != 1 {
		t.Errorf("two reads request %d ballots and set %d timers, expected 2 and 1", h.heartbeatCount, len(h.timers))
	}
	h.executeBlock(7, 1)
	h.requireState(t, 0)
	h.executeBlock(8, 1)
	h.requireState(t, 0, FreshnessBarrier)
	h.executeBlock(9, 1)
	h.runFor(2 * maxBallotWait)
	if h.requireState(t, 0, FreshnessBarrier, FreshnessBarrier); len(h.timers) > 0 {
		t.Error("the timer runs without a waiting read")
	}
}

func TestReadPollsAtOnceUnlessTheLogIsBusy(t *testing.T) {
	for name, edit := range map[string]func(*scriptedHost){
		"idle":    func(h *scriptedHost) { h.expectsBlock = false },
		"stalled": func(h *scriptedHost) { h.runFor(maxReadStall) },
		"blocks without entries": func(h *scriptedHost) {
			h.runFor(maxGrowthAge)
			h.executeBlock(7, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newScriptedHost()
			edit(h)
			h.addRead()
			h.addRead()
			h.requireState(t, 2)
			h.polls[0](true)
			h.polls[1](false)
			if h.requireState(t, 2, FreshnessConfiguration, FreshnessUnknown); h.heartbeatCount > 0 {
				t.Errorf("the reads request %d ballots, expected 0", h.heartbeatCount)
			}
		})
	}
}

func TestWaitingReadPollsOnceTheLogStalls(t *testing.T) {
	h := newScriptedHost()
	h.addRead()
	h.runFor(maxReadStall - readCheckInterval)
	h.requireState(t, 0)
	h.runFor(readCheckInterval)
	h.executeBlock(8, 1)
	h.requireState(t, 1)
}

func TestWaitingReadPollsIfBlocksOmitItsBallot(t *testing.T) {
	h := newScriptedHost()
	h.addRead()
	for range maxBallotWait / readCheckInterval {
		h.requireState(t, 0)
		h.runFor(readCheckInterval)
		h.executeBlock(7, 1)
	}
	h.requireState(t, 1)
}
