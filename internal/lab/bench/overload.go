package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

// promptAnswerLatency is the time within which an overloaded cluster is expected to decide or refuse a proposal.
const promptAnswerLatency = 2 * time.Second

// OverloadReport tells how promptly proposals of all kinds were decided or refused because of the load.
type OverloadReport struct {
	// PromptPerSecond counts the expected decisions that took at most 2 s, over the length of the load.
	PromptPerSecond float64 `json:"prompt_per_second"`
	// RefusedCount counts the proposals that got a retryable refusal.
	// The client repeats them, so some are decided later.
	RefusedCount int `json:"refused_count"`
	// These are the times from the scheduled send to the first refusal.
	RefusalP50Ms float64 `json:"refusal_p50_ms"`
	RefusalP99Ms float64 `json:"refusal_p99_ms"`
	// UnansweredCount counts the proposals that got neither a decision nor a refusal within 2 s.
	UnansweredCount int `json:"unanswered_count"`
}

// measureRefusal returns the context for a submission, and a function that returns the time from scheduled to its first
// refusal, or 0.
func measureRefusal(ctx context.Context, scheduled time.Time) (_ context.Context, getDelay func() time.Duration) {
	var delay atomic.Int64
	ctx = rpc.ObserveRefusals(ctx, func() { delay.CompareAndSwap(0, int64(time.Since(scheduled))) })
	return ctx, func() time.Duration { return time.Duration(delay.Load()) }
}

func summarizeOverload(samples []sample, window Window) (report OverloadReport) {
	var delays []time.Duration
	promptCount, lastScheduled := 0, window.From
	for _, s := range samples {
		if !window.contains(s.Scheduled) {
			continue
		}
		if lastScheduled = max(lastScheduled, s.Scheduled); s.Refusal > 0 {
			delays = append(delays, s.Refusal)
		}
		switch isPrompt := s.isDecided() && s.Latency <= promptAnswerLatency; {
		case isPrompt && s.Outcome == s.Expected:
			promptCount++
		case !isPrompt && (s.Refusal == 0 || s.Refusal > promptAnswerLatency):
			report.UnansweredCount++
		}
	}
	report.PromptPerSecond = float64(promptCount) / max(lastScheduled-window.From, time.Second).Seconds()
	report.RefusedCount = len(delays)
	report.RefusalP50Ms, report.RefusalP99Ms = getPercentileMs(delays, 50), getPercentileMs(delays, 99)
	return report
}
