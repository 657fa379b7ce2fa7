package latency

import (
	"maps"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// minCallSpacing separates the starts of the calls that are timed. With judgeWindow.maxAge it bounds JudgeTimer.calls.
	minCallSpacing = 500 * time.Millisecond
	// maxCanceledInRow is the number of canceled timed calls in a row after which one may end by itself.
	maxCanceledInRow = 3
)

// JudgeTimer times a sample of a judge's calls. It is not safe for concurrent use.
//
// Invariants:
//
//  1. A duration reaches the Tracker only once its proposal is decided. It could otherwise reveal a verdict on
//     a proposal that the ledger has not counted.
//  2. At most one call continues after its cancellation. Without that one, a judge that no decision awaits would never
//     finish a call, and so never be slow.
type JudgeTimer struct {
	Tracker    *Tracker
	GetElapsed func() time.Duration
	// StartCall and CancelCall are those of the judge.
	StartCall  func(*justification.Case, func(judge.Judgment, error))
	CancelCall func(*justification.Case)

	// calls holds, by proposal ID, the timed calls that await their end or their decision.
	calls         map[signing.Digest]*timedCall
	nextStartAt   time.Duration
	canceledCount int
	// uncanceled is the call of invariant 2, or nil.
	uncanceled *timedCall
}

type timedCall struct {
	judgeVersion        string
	startedAt, duration time.Duration
	hasEnded, isDecided bool
}

// StartTimedCall replaces StartCall.
func (j *JudgeTimer) StartTimedCall(c *justification.Case, done func(judge.Judgment, error)) {
	now, proposalID := j.GetElapsed(), c.ProposalID
	if now < j.nextStartAt {
		j.StartCall(c, done)
		return
	}
	if j.calls == nil {
		j.calls = map[signing.Digest]*timedCall{}
	}
	maps.DeleteFunc(j.calls, func(_ signing.Digest, old *timedCall) bool { return now-old.startedAt > judgeWindow.maxAge })
	call := &timedCall{judgeVersion: c.JudgeVersion, startedAt: now}
	j.calls[proposalID], j.nextStartAt = call, now+minCallSpacing
	j.StartCall(c, func(judgment judge.Judgment, err error) {
		if j.uncanceled == call {
			j.uncanceled = nil
		} else if err == nil {
			j.canceledCount = 0
		}
		if err == nil {
			call.duration, call.hasEnded = j.GetElapsed()-call.startedAt, true
			j.recordCall(proposalID, call)
		} else if j.calls[proposalID] == call {
			delete(j.calls, proposalID)
		}
		done(judgment, err)
	})
}

// HandleDecision takes the proposal of each finalized entry.
func (j *JudgeTimer) HandleDecision(proposalID signing.Digest) {
	if call := j.calls[proposalID]; call != nil {
		call.isDecided = true
		j.recordCall(proposalID, call)
	}
}

func (j *JudgeTimer) recordCall(proposalID signing.Digest, call *timedCall) {
	if call.hasEnded && call.isDecided {
		delete(j.calls, proposalID)
		j.Tracker.RecordJudgeCall(j.GetElapsed(), call.duration, call.judgeVersion)
	}
}

// CancelTimedCall replaces CancelCall.
func (j *JudgeTimer) CancelTimedCall(c *justification.Case) {
	if call := j.calls[c.ProposalID]; call != nil && !call.hasEnded {
		if j.canceledCount++; j.canceledCount > maxCanceledInRow && j.uncanceled == nil {
			j.uncanceled = call
		}
		if j.uncanceled == call {
			return
		}
	}
	j.CancelCall(c)
}
