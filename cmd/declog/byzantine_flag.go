package main

import (
	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/genesis"
)

const byzantineUsage = "number `f` of validators that may lie (default one in twelve; required if that is 0)"

// selectByzantineCount returns f for a log with real judges. It never defaults to 0, with which one validator
// can vouch for forged attestations and for shards that restore nothing.
func selectByzantineCount(flags *pflag.FlagSet, validatorCount int) (uint32, error) {
	if flags.Changed("byzantine") {
		return flags.GetUint32("byzantine")
	}
	if count := genesis.GetDefaultByzantineCount(validatorCount); count > 0 {
		return uint32(count), nil
	}
	return 0, newUsageError("--byzantine is required for %d validators; with 0, a single hacked validator can get forged evidence accepted", validatorCount)
}
