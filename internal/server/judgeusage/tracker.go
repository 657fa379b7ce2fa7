// Package judgeusage measures the calls, tokens and latency of a validator's judge per decision.
package judgeusage

import (
	"context"
	"errors"
	"sync"
	"time"
	"unique"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxDecisionCount is the number of latest decisions that a Tracker keeps.
	MaxDecisionCount = 1 << 14
	// maxPendingCount bounds the proposals with calls and no entry. Some never get one.
	maxPendingCount = 1 << 16
)

// Tracker is safe for concurrent use. It reveals a call only once its proposal has a finalized entry, because tokens
// and latency can show the verdict of a call that the ledger has not counted.
type Tracker struct {
	mutex   sync.Mutex
	pending *simplelru.LRU[signing.Digest, *pendingCalls]
	// decisions is a ring buffer, whose next element is at decisionCount modulo MaxDecisionCount.
	decisions     []decision
	decisionCount int
	// latestVersion is that of the latest decision with a call. A decision without a call is attributed to it.
	latestVersion string
}

type pendingCalls struct {
	Calls
	version string
}

type decision struct {
	Calls
	index   uint64
	domain  unique.Handle[string]
	version string
}

// NewTracker returns a Tracker without decisions.
func NewTracker() *Tracker {
	pending, _ := simplelru.NewLRU[signing.Digest, *pendingCalls](maxPendingCount, nil) // It fails only for a size below 1.
	return &Tracker{pending: pending}
}

// MeasureCall returns the results of callJudge, which judges c.
func (t *Tracker) MeasureCall(c *justification.Case, callJudge func() (judge.Judgment, error)) (judge.Judgment, error) {
	t.mutex.Lock()
	calls, isFound := t.pending.Get(c.ProposalID)
	if !isFound {
		calls = &pendingCalls{version: c.JudgeVersion}
		t.pending.Add(c.ProposalID, calls)
	}
	calls.Count++
	t.mutex.Unlock()

	startedAt := time.Now()
	judgment, err := callJudge()
	latency := max(time.Since(startedAt), time.Microsecond)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil && !errors.Is(err, context.Canceled) { // The agent was unavailable or rate-limited, which costs nothing.
		calls.Count--
	} else if err == nil && !judge.IsFailureReason(judgment.Vote.GetAbstentionReason()) {
		calls.Latency, calls.Usage = latency, judgment.Usage
	}
	return judgment, err
}

// RecordEntry takes the finalized entries in order.
func (t *Tracker) RecordEntry(proposalID signing.Digest, entry *pb.Entry) {
	if entry.GetDecision() == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := decision{index: entry.GetIndex(), domain: unique.Make(entry.GetDecision().GetDomain())}
	if calls, isFound := t.pending.Peek(proposalID); isFound {
		record.Calls, t.latestVersion = calls.Calls, calls.version
		t.pending.Remove(proposalID)
	}
	// Before the first call there is no version, which excludes the entries that a restart replays.
	if record.version = t.latestVersion; len(t.decisions) < MaxDecisionCount {
		t.decisions = append(t.decisions, record)
	} else {
		t.decisions[t.decisionCount%MaxDecisionCount] = record
	}
	t.decisionCount++
}

// SummarizeUsage covers the decisions under judgeVersion that request selects.
func (t *Tracker) SummarizeUsage(request *pb.GetJudgeReportRequest, judgeVersion string) *pb.JudgeUsage {
	selected := make([]Calls, 0, MaxDecisionCount)
	t.mutex.Lock()
	for _, record := range t.decisions {
		isInRange := record.index >= request.GetFirstIndex() && record.index < request.GetEndIndex()
		if isInRange && record.version == judgeVersion && (request.GetDomain() == "" || request.GetDomain() == record.domain.Value()) {
			selected = append(selected, record.Calls)
		}
	}
	t.mutex.Unlock()
	return SummarizeCalls(selected)
}
