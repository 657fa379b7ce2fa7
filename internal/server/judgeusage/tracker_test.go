package judgeusage

import (
	"context"
	"math"
	"testing"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var wholeLog = &pb.GetJudgeReportRequest{EndIndex: math.MaxUint64}

func measureCall(tracker *Tracker, id byte, err error) {
	_, _ = tracker.MeasureCall(&justification.Case{ProposalID: signing.Digest{id}, JudgeVersion: "v1"}, func() (judge.Judgment, error) {
		return judge.Judgment{Usage: judge.Usage{InputTokens: 100, OutputTokens: math.MaxUint64}}, err
	})
}

func recordDecision(tracker *Tracker, id byte, index uint64) {
	tracker.RecordEntry(signing.Digest{id}, &pb.Entry{Index: index, Decision: &pb.Decision{Domain: "dns"}})
}

func TestCallIsRevealedOnlyByItsEntry(t *testing.T) {
	tracker := NewTracker()
	measureCall(tracker, 1, context.Canceled)
	measureCall(tracker, 2, judge.ErrNotSent)
	measureCall(tracker, 2, nil)
	recordDecision(tracker, 1, 0)
	recordDecision(tracker, 3, 1)
	if usage := tracker.SummarizeUsage(wholeLog, "v1"); usage.GetDecisionCount() != 2 || usage.GetCallCount() != 1 || usage.GetInputTokens()+usage.GetAnsweredCount() != 0 {
		t.Errorf("the usage is %v, expected 2 decisions and 1 unanswered call", usage)
	}
	recordDecision(tracker, 2, 2)
	if usage := tracker.SummarizeUsage(wholeLog, "v1"); usage.GetCallCount() != 2 || usage.GetInputTokens() != 100 || usage.GetOutputTokens() != maxTokenCount {
		t.Errorf("the usage is %v, expected 2 calls, 100 input tokens and %d output tokens", usage, maxTokenCount)
	}
	otherDomain := &pb.GetJudgeReportRequest{EndIndex: 3, Domain: "access"}
	if count := tracker.SummarizeUsage(wholeLog, "v2").GetDecisionCount() + tracker.SummarizeUsage(otherDomain, "v1").GetDecisionCount(); count != 0 {
		t.Errorf("another version and another domain have %d decisions, expected 0", count)
	}
}

func TestTrackerKeepsTheLatestDecisions(t *testing.T) {
	tracker := NewTracker()
	measureCall(tracker, 1, nil)
	for index := range uint64(MaxDecisionCount + 10) {
		recordDecision(tracker, 1, index)
	}
	all, oldest := tracker.SummarizeUsage(wholeLog, "v1"), tracker.SummarizeUsage(&pb.GetJudgeReportRequest{EndIndex: 11}, "v1")
	if all.GetDecisionCount() != MaxDecisionCount || oldest.GetDecisionCount() != 1 {
		t.Errorf("the usage is %v, and %v below index 11, expected %d decisions and 1", all, oldest, MaxDecisionCount)
	}
}
