package simconfig

import (
	"errors"
	"fmt"
	"math"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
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
	return ComputeLatencyQuantile(c.GetTiming(), 1, probability)
}

// GetCallCapacity returns the calls per second that a judge of the slowest lineage can complete. It may be infinite.
func (c Config) GetCallCapacity() float64 {
	if c.MaxConcurrency == 0 {
		return math.Inf(1)
	}
	meanLatencyMs := float64(c.MinLatencyMs+c.MaxLatencyMs)/2 + float64(c.MaxMedianLatencyMs)*math.Exp(c.LatencySigma*c.LatencySigma/2)
	return 1000 * float64(c.MaxConcurrency) / meanLatencyMs
}

// ComputeLatencyQuantile returns a quantile of the latency. lineageRank is 0 for the fastest lineage and 1 for the slowest.
func ComputeLatencyQuantile(timing *pb.JudgeTiming, lineageRank, probability float64) time.Duration {
	latencyMs := float64(timing.GetMinLatencyMs()) + float64(timing.GetMaxLatencyMs()-timing.GetMinLatencyMs())*probability
	if fastest, slowest := float64(timing.GetMinMedianLatencyMs()), float64(timing.GetMaxMedianLatencyMs()); slowest > 0 {
		latencyMs += fastest * math.Pow(slowest/fastest, lineageRank) * math.Exp(timing.GetLatencySigma()*ComputeNormalQuantile(probability))
	}
	return time.Duration(latencyMs * float64(time.Millisecond))
}

// ComputeNormalQuantile returns a quantile of the standard normal distribution.
func ComputeNormalQuantile(probability float64) float64 {
	return math.Sqrt2 * math.Erfinv(2*probability-1)
}
