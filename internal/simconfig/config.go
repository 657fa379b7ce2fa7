// Package simconfig defines the table [simulated_judge] of node.toml. Every command that reads that file validates
// the table, and needs no simulated judge for that.
package simconfig

import (
	"fmt"
	"math"
)

// Version is the initial judge_version of a validator that runs a simulated judge. The judge can act as any
// version: each has the same error rates and its own draws of all error terms except the global one and the sources.
const Version = "simulated-1"

// Config sets the error model of all simulated judges of a log.
type Config struct {
	Seed uint64 `toml:"seed"`

	// WrongEndorsementRate is the probability that a judge endorses a harmful case.
	WrongEndorsementRate float64 `toml:"wrong_endorsement_rate"`
	// WrongRejectionRate is the probability that a judge rejects a valid case.
	WrongRejectionRate float64 `toml:"wrong_rejection_rate"`
	// AbstentionRate is the probability that a judge abstains on any case.
	AbstentionRate float64 `toml:"abstention_rate"`
	// UngroundedRate is the probability that a judge endorses any case with a location that does not exist.
	UngroundedRate float64 `toml:"ungrounded_rate"`

	// Shares of the variance of a judge's latent error. The remainder is individual.
	GlobalShare  float64 `toml:"global_share"`
	LineageShare float64 `toml:"lineage_share"`
	SourceShare  float64 `toml:"source_share"`

	// A judgment takes a uniformly distributed time between these bounds.
	MinLatencyMs int64 `toml:"min_latency_ms"`
	MaxLatencyMs int64 `toml:"max_latency_ms"`
	// A lognormal time is added. The lineages' medians form a geometric series between these bounds, in the order of their names.
	MinMedianLatencyMs int64 `toml:"min_median_latency_ms,omitempty"`
	MaxMedianLatencyMs int64 `toml:"max_median_latency_ms,omitempty"`
	// LatencySigma is the standard deviation of the logarithm of that time.
	LatencySigma float64 `toml:"latency_sigma,omitempty"`
	// MaxConcurrency limits the calls in progress. A further call gets a rate-limit error. 0 means no limit.
	MaxConcurrency int64 `toml:"max_concurrency,omitempty"`
	// RateLimitIntervalMs is the mean time between periods of 250 ms in which every call gets a rate-limit error. 0 means never.
	RateLimitIntervalMs int64 `toml:"rate_limit_interval_ms,omitempty"`
	// UsesAgentProtocol makes a validator call its simulated judge as it would call an agent.
	UsesAgentProtocol bool `toml:"agent_protocol,omitempty"`
	// HasSecondEndpoint gives that agent two endpoints.
	HasSecondEndpoint bool `toml:"second_endpoint,omitempty"`
}

// NewDefaultConfig returns judges without latency that make 3% wrong endorsements and 1% unusable votes.
func NewDefaultConfig() Config {
	return Config{
		Seed:                 1,
		WrongEndorsementRate: 0.03,
		WrongRejectionRate:   0.004,
		AbstentionRate:       0.004,
		UngroundedRate:       0.002,
		GlobalShare:          0.05,
		LineageShare:         0.40,
		SourceShare:          0.05,
	}
}

// Validate checks that the rates and the shares are probabilities and that the latency bounds are ordered.
func (c Config) Validate() error {
	for _, field := range []struct {
		name  string
		value float64
	}{
		{"wrong_endorsement_rate", c.WrongEndorsementRate},
		{"wrong_rejection_rate", c.WrongRejectionRate},
		{"abstention_rate", c.AbstentionRate},
		{"ungrounded_rate", c.UngroundedRate},
		{"global_share", c.GlobalShare},
		{"lineage_share", c.LineageShare},
		{"source_share", c.SourceShare},
		{"wrong_endorsement_rate + abstention_rate + ungrounded_rate", c.WrongEndorsementRate + c.AbstentionRate + c.UngroundedRate},
		{"wrong_rejection_rate + abstention_rate + ungrounded_rate", c.WrongRejectionRate + c.AbstentionRate + c.UngroundedRate},
		{"global_share + lineage_share + source_share", c.GlobalShare + c.LineageShare + c.SourceShare},
	} {
		if math.IsNaN(field.value) || field.value < 0 || field.value > 1 {
			return fmt.Errorf("%s is %v, expected 0 to 1", field.name, field.value)
		}
	}
	if c.MinLatencyMs < 0 || c.MaxLatencyMs < c.MinLatencyMs {
		return fmt.Errorf("min_latency_ms is %d and max_latency_ms is %d, expected 0 <= minimum <= maximum", c.MinLatencyMs, c.MaxLatencyMs)
	}
	return c.validateTiming()
}
