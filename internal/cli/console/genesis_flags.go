package console

import (
	"encoding/base64"
	"strings"

	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const ByzantineUsage = "number `f` of validators that may lie (default one in twelve; required if that is 0)"

// SelectByzantineCount returns f for a log with real judges. It never defaults to 0, with which one validator
// can vouch for forged attestations and for shards that restore nothing.
func SelectByzantineCount(flags *pflag.FlagSet, validatorCount int) (uint32, error) {
	if flags.Changed("byzantine") {
		return flags.GetUint32("byzantine")
	}
	if count := genesis.GetDefaultByzantineCount(validatorCount); count > 0 {
		return uint32(count), nil
	}
	return 0, NewUsageError("--byzantine is required for %d validators; with 0, a single hacked validator can get forged evidence accepted", validatorCount)
}

const NoPanelsUsage = "have all validators judge every proposal, even where calibration admits panels"

func CheckValidatorCount(flagName string, validatorCount int) error {
	if validatorCount < genesis.MinValidators || validatorCount > validatorset.MaxValidators {
		return NewUsageError("%s gives %d validators, expected %d to %d", flagName, validatorCount, genesis.MinValidators, validatorset.MaxValidators)
	}
	return nil
}

func ParseNamedKey(text string) (string, []byte, error) {
	name, value, err := SplitAssignment(text)
	if err != nil {
		return "", nil, err
	}
	key, err := base64.StdEncoding.DecodeString(value)
	if err != nil {
		return "", nil, NewUsageError("the key of %q is not a public key in base64, as 'declog keygen' prints it", name)
	}
	return name, key, nil
}

func SplitAssignment(text string) (name, value string, err error) {
	if name, value, _ = strings.Cut(text, "="); name == "" || value == "" {
		return "", "", NewUsageError("%q is not of the form NAME=VALUE", text)
	}
	return name, value, nil
}

// ObserveUsage is the help of the flag --observe of a new log.
const ObserveUsage = "`DOMAINS` that start under observation: judges vote, nothing commits, and gateways pass the calls"
