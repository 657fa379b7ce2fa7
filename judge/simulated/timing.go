package simulated

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	rateLimitPeriodMs  = 250
	maxMedianLatencyMs = 600_000
	maxLatencySigma    = 2
)

func (c Config) validateTiming() error {
	switch isUnset := c.MinMedianLatencyMs == 0 && c.MaxMedianLatencyMs == 0; {
	case !isUnset && (c.MinMedianLatencyMs <= 0 || c.MaxMedianLatencyMs < c.MinMedianLatencyMs || c.MaxMedianLatencyMs > maxMedianLatencyMs):
		return fmt.Errorf("min_median_latency_ms is %d and max_median_latency_ms is %d, expected 0 < minimum <= maximum <= %d",
			c.MinMedianLatencyMs, c.MaxMedianLatencyMs, maxMedianLatencyMs)
	case !(c.LatencySigma >= 0 && c.LatencySigma <= maxLatencySigma):
		return fmt.Errorf("latency_sigma is %v, expected 0 to %d", c.LatencySigma, maxLatencySigma)
	case c.MaxConcurrency < 0 || c.MaxConcurrency == 1:
		return fmt.Errorf("max_concurrency is %d, expected 0 or at least 2", c.MaxConcurrency)
	case c.HasSecondEndpoint && !c.UsesAgentProtocol:
		return errors.New("second_endpoint needs agent_protocol")
	case c.RateLimitIntervalMs < 0:
		return fmt.Errorf("rate_limit_interval_ms is %d, expected 0 or more", c.RateLimitIntervalMs)
	}
	return nil
}

// GetTiming returns the settings that affect no verdict.
func (c Config) GetTiming() *pb.JudgeTiming {
	return &pb.JudgeTiming{
		MinLatencyMs: c.MinLatencyMs, MaxLatencyMs: c.MaxLatencyMs,
		MinMedianLatencyMs: c.MinMedianLatencyMs, MaxMedianLatencyMs: c.MaxMedianLatencyMs, LatencySigma: c.LatencySigma,
		MaxConcurrency: c.MaxConcurrency, RateLimitIntervalMs: c.RateLimitIntervalMs, AgentProtocol: c.UsesAgentProtocol, SecondEndpoint: c.HasSecondEndpoint,
	}
}

// SetTiming is the inverse of GetTiming.
func (c *Config) SetTiming(timing *pb.JudgeTiming) {
	c.MinLatencyMs, c.MaxLatencyMs = timing.GetMinLatencyMs(), timing.GetMaxLatencyMs()
	c.MinMedianLatencyMs, c.MaxMedianLatencyMs, c.LatencySigma = timing.GetMinMedianLatencyMs(), timing.GetMaxMedianLatencyMs(), timing.GetLatencySigma()
	c.MaxConcurrency, c.RateLimitIntervalMs, c.UsesAgentProtocol = timing.GetMaxConcurrency(), timing.GetRateLimitIntervalMs(), timing.GetAgentProtocol()
	c.HasSecondEndpoint = timing.GetSecondEndpoint()
}

// GetLatencyQuantile returns a quantile of the latency in the slowest lineage.
func (c Config) GetLatencyQuantile(probability float64) time.Duration {
	return computeLatencyQuantile(c.GetTiming(), 1, probability)
}

// GetCallCapacity returns the calls per second that a judge of the slowest lineage can complete. It may be infinite.
func (c Config) GetCallCapacity() float64 {
	if c.MaxConcurrency == 0 {
		return math.Inf(1)
	}
	meanLatencyMs := float64(c.MinLatencyMs+c.MaxLatencyMs)/2 + float64(c.MaxMedianLatencyMs)*math.Exp(c.LatencySigma*c.LatencySigma/2)
	return 1000 * float64(c.MaxConcurrency) / meanLatencyMs
}

func computeLatencyQuantile(timing *pb.JudgeTiming, lineageRank, probability float64) time.Duration {
	latencyMs := float64(timing.GetMinLatencyMs()) + float64(timing.GetMaxLatencyMs()-timing.GetMinLatencyMs())*probability
	if fastest, slowest := float64(timing.GetMinMedianLatencyMs()), float64(timing.GetMaxMedianLatencyMs()); slowest > 0 {
		latencyMs += fastest * math.Pow(slowest/fastest, lineageRank) * math.Exp(timing.GetLatencySigma()*computeNormalQuantile(probability))
	}
	return time.Duration(latencyMs * float64(time.Millisecond))
}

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
	return computeLatencyQuantile(j.timing.Load(), j.lineageRank, drawUniform(caseKey, j.model.choiceKey, drawLatency))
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
