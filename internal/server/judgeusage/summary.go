package judgeusage

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxTokenCount bounds what an agent can report for one decision, so that no sum overflows.
const maxTokenCount = 1 << 32

// Calls describes the calls of one judge on one proposal.
type Calls struct {
	Count uint64
	// Latency and Usage are those of the call that was answered. Latency is 0 if none was.
	Latency time.Duration
	Usage   judge.Usage
}

// SummarizeCalls takes one element for each decision.
func SummarizeCalls(decisions []Calls) *pb.JudgeUsage {
	summary := &pb.JudgeUsage{DecisionCount: uint64(len(decisions))}
	var latenciesUs []uint64
	for _, calls := range decisions {
		if summary.CallCount += calls.Count; calls.Latency > 0 {
			latenciesUs = append(latenciesUs, uint64(calls.Latency.Microseconds()))
		}
		if calls.Usage != (judge.Usage{}) {
			summary.MeteredCount++
			summary.InputTokens += min(calls.Usage.InputTokens, maxTokenCount)
			summary.OutputTokens += min(calls.Usage.OutputTokens, maxTokenCount)
		}
	}
	if count := len(latenciesUs); count > 0 {
		slices.Sort(latenciesUs)
		summary.AnsweredCount, summary.MedianLatencyUs, summary.P99LatencyUs = uint64(count), latenciesUs[count/2], latenciesUs[count*99/100]
	}
	return summary
}
