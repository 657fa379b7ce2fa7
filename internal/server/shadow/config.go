// Package shadow sends a sample of the decided proposals to a candidate judge version, and keeps its verdicts.
//
// Its only input is finalized entries, and nothing in the replica reads its output. So a candidate's verdict cannot count,
// delay a decision, or be a draw that the ledger has not counted. See journal/decisions/shadow-judges.md.
package shadow

import (
	"errors"
	"fmt"
)

const defaultMaxConcurrency, maxConcurrencyLimit = 4, 64

// Config is the table "shadow" of node.toml.
type Config struct {
	// JudgeVersion selects the candidate among the validator's agents.
	JudgeVersion string `toml:"judge_version"`
	// SampleRate is the share of the decisions with votes that the candidate gets.
	SampleRate float64 `toml:"sample_rate"`
	// MaxConcurrency limits the candidate's calls in progress. 0 selects the default.
	MaxConcurrency int `toml:"max_concurrency,omitempty"`
}

// Validate checks each key by itself.
func (c *Config) Validate() error {
	switch {
	case c.JudgeVersion == "":
		return errors.New("shadow.judge_version is missing or empty")
	case !(c.SampleRate > 0 && c.SampleRate <= 1):
		return fmt.Errorf("shadow.sample_rate is %v, expected a number above 0 and at most 1", c.SampleRate)
	case c.MaxConcurrency < 0 || c.MaxConcurrency > maxConcurrencyLimit:
		return fmt.Errorf("shadow.max_concurrency is %d, expected 1 to %d", c.MaxConcurrency, maxConcurrencyLimit)
	}
	return nil
}
