package simulated

import "github.com/pilgrim-cloud/declog/internal/simconfig"

// Version is the initial judge_version of a validator that runs a simulated judge.
const Version = simconfig.Version

// Config sets the error model of all simulated judges of a log.
type Config = simconfig.Config

// NewDefaultConfig returns judges without latency that make 3% wrong endorsements and 1% unusable votes.
func NewDefaultConfig() Config { return simconfig.NewDefaultConfig() }
