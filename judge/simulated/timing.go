package simulated

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/simconfig"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const rateLimitPeriodMs = 250

func getLineageRank(validators []*pb.Validator, index int) float64 {
	var lineages []string
	for _, validator := range validators {
		lineages = append(lineages, validator.GetLineage())
	}
	lineages = slices.Compact(slices.Sorted(slices.Values(lineages)))
	return float64(slices.Index(lineages, validators[index].GetLineage())) / float64(max(len(lineages)-1, 1))
}

// SetTiming replaces the judge's timing with that of a Config that passes Validate.
func (j *Judge) SetTiming(timing *pb.JudgeTiming) { j.timing.Store(timing) }

// SetLatency replaces the judge's timing with a uniformly distributed latency, in whole milliseconds.
func (j *Judge) SetLatency(minimum, maximum time.Duration) {
	j.SetTiming(&pb.JudgeTiming{MinLatencyMs: minimum.Milliseconds(), MaxLatencyMs: max(minimum, maximum).Milliseconds()})
}

func (j *Judge) drawLatency(caseKey uint64) time.Duration {
	return simconfig.ComputeLatencyQuantile(j.timing.Load(), j.lineageRank, drawUniform(caseKey, j.model.choiceKey, drawLatency))
}

// GetMaxConcurrency returns the limit on the calls in progress, or 0.
func (j *Judge) GetMaxConcurrency() int { return int(j.timing.Load().GetMaxConcurrency()) }

// StartCall returns a rate-limit error, or else counts a call as in progress until EndCall.
func (j *Judge) StartCall() error {
	timing := j.timing.Load()
	if intervalMs := timing.GetRateLimitIntervalMs(); intervalMs > 0 {
		nowMs := time.Now().UnixMilli()
		if drawUniform(uint64(nowMs/rateLimitPeriodMs), j.model.choiceKey, drawRateLimit)*float64(intervalMs) < rateLimitPeriodMs {
			remaining := time.Duration(rateLimitPeriodMs-nowMs%rateLimitPeriodMs) * time.Millisecond
			return &judge.TransientError{IsRateLimit: true, RetryAfter: remaining, Cause: errors.New("the simulated judge is rate-limited")}
		}
	}
	if limit := timing.GetMaxConcurrency(); j.callCount.Add(1) > limit && limit > 0 {
		j.EndCall()
		return &judge.TransientError{IsRateLimit: true, Cause: fmt.Errorf("the simulated judge has reached max_concurrency, which is %d", limit)}
	}
	return nil
}

// EndCall ends a call that StartCall has admitted.
func (j *Judge) EndCall() { j.callCount.Add(-1) }
