package latency

import (
	"context"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// scriptedJudge ends a call when it is canceled, or by endCalls.
type scriptedJudge struct {
	timer     *JudgeTimer
	now       time.Duration
	caseCount byte
	running   map[*justification.Case]func(judge.Judgment, error)
}

func newScriptedJudge() *scriptedJudge {
	s := &scriptedJudge{running: map[*justification.Case]func(judge.Judgment, error){}}
	s.timer = &JudgeTimer{
		Tracker: NewTracker(Config{Validators: []*pb.Validator{{}}}), GetElapsed: func() time.Duration { return s.now },
		StartCall: func(c *justification.Case, done func(judge.Judgment, error)) { s.running[c] = done },
		CancelCall: func(c *justification.Case) {
			s.running[c](judge.Judgment{}, context.Canceled)
			delete(s.running, c)
		},
	}
	return s
}

// startCall also lets a second pass.
func (s *scriptedJudge) startCall() *justification.Case {
	s.caseCount++
	c := &justification.Case{ProposalID: signing.Digest{s.caseCount}}
	s.timer.StartTimedCall(c, func(judge.Judgment, error) {})
	s.now += time.Second
	return c
}

func (s *scriptedJudge) endCalls() {
	for _, done := range s.running {
		done(judge.Judgment{}, nil)
	}
	clear(s.running)
}

func (s *scriptedJudge) getMedian() time.Duration {
	return ConvertMicroseconds(s.timer.Tracker.judging.summarizeRecent(s.now).GetMedianUs())
}

func TestJudgeThatNoDecisionAwaitsIsTimedByOneCallAtATime(t *testing.T) {
	t.Parallel()
	s := newScriptedJudge()
	for range judgeWindow.minCount + 1 {
		for range maxCanceledInRow {
			c := s.startCall()
			s.timer.HandleDecision(c.ProposalID)
			if s.timer.CancelTimedCall(c); len(s.running) > min(int(s.caseCount-1)/maxCanceledInRow, 1) {
				t.Fatalf("%d of %d canceled calls continue", len(s.running), s.caseCount)
			}
		}
		s.endCalls()
	}
	if median, expected := s.getMedian(), maxCanceledInRow*time.Second; median != expected {
		t.Errorf("the median is %v, expected %v", median, expected)
	}
}

func TestDurationOfACallIsConcealedUntilItsProposalIsDecided(t *testing.T) {
	t.Parallel()
	s := newScriptedJudge()
	var cases []*justification.Case
	for range judgeWindow.minCount {
		cases = append(cases, s.startCall())
		s.endCalls()
	}
	if median := s.getMedian(); median != 0 {
		t.Errorf("the median is %v before any decision, expected none", median)
	}
	for _, c := range cases {
		s.timer.HandleDecision(c.ProposalID)
	}
	if median := s.getMedian(); median != time.Second || len(s.timer.calls) > 0 {
		t.Errorf("the median is %v with %d retained calls, expected 1s and none", median, len(s.timer.calls))
	}
}
