package governcmd

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
)

// calibrateFiles returns the result for each domain of --retained-votes and --votes.
func (f *changeFlags) calibrateFiles(ctx context.Context, history logHistory, before, after *genesis.Log) ([]calibration.Recalibrated, error) {
	if err := checkValidity(f.validity); err != nil {
		return nil, err
	}
	recalibration, err := f.risks.buildRecalibration(f.FlagSet, before, after)
	if err != nil {
		return nil, err
	}
	var all []calibration.Recalibrated
	for index, path := range slices.Concat(f.retainedPaths, f.votesPaths) {
		var results []calibration.Recalibrated
		votes, err := calibration.ReadVotesFileForChange(path, after.Validators, listDepartedNames(before, after)...)
		if err != nil {
			return nil, err
		}
		if index < len(f.retainedPaths) {
			results, err = recalibration.RederiveProfiles(votes)
		} else if err = history.completeRecalibration(ctx, &recalibration, votes, f.FlagSet); err == nil {
			results, err = recalibration.MeasureProfiles(votes, filepath.Base(path), calibration.Validity{Duration: f.validity, Now: time.Now()})
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, results...)
	}
	return all, nil
}

// listDepartedNames returns the validators of all epochs up to that of before who are no members in after.
func listDepartedNames(before, after *genesis.Log) (names []string) {
	for epoch := range before.GetEpoch() {
		for _, validator := range before.FindEpoch(epoch + 1).Validators {
			if _, isMember := after.FindValidatorByName(validator.GetName()); !isMember && !slices.Contains(names, validator.GetName()) {
				names = append(names, validator.GetName())
			}
		}
	}
	return names
}

// riskFlags override the choices that a new profile otherwise takes from the one that it replaces.
type riskFlags struct {
	delta, epsilon, maxShare, maxRejectionShare float64
	outageReserve                               uint64
	hasNoPanels                                 bool
	rule                                        ruleFlags
}

func (r *riskFlags) addFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&r.delta, "delta", 0, "`risk` of the new profiles, as for calibrate (default: as before)")
	flags.Float64Var(&r.epsilon, "epsilon", 0, "`risk` of the new profiles, as for calibrate (default: as before)")
	flags.Float64Var(&r.maxShare, "max-lineage-share", 0, "`share` budget of the new profiles, as for calibrate (default: as before)")
	flags.Float64Var(&r.maxRejectionShare, "max-rejection-share", 0, "`share` of a lineage above which its rejections escalate, as for calibrate (default: as before)")
	flags.Uint64Var(&r.outageReserve, "outage-reserve", 0, "floor of u in effective `weight` (default: measured for --votes, as before for --retained-votes)")
	flags.BoolVar(&r.hasNoPanels, "no-panels", false, console.NoPanelsUsage+" (default: as before; --no-panels=false restores them)")
	r.rule.addFlags(flags)
}

func (r *riskFlags) buildRecalibration(flags *pflag.FlagSet, before, after *genesis.Log) (calibration.Recalibration, error) {
	recalibration := calibration.Recalibration{Before: before, After: after}
	for _, fraction := range []struct {
		name            string
		value, maxValue float64
		targetPPB       *uint64
	}{
		{"delta", r.delta, maxRisk, &recalibration.Options.DeltaPPB},
		{"epsilon", r.epsilon, maxRisk, &recalibration.Options.EpsilonPPB},
		{"max-lineage-share", r.maxShare, 1, &recalibration.MaxSharePPB},
		{"max-rejection-share", r.maxRejectionShare, 1, &recalibration.Options.MaxRejectionSharePPB},
	} {
		if flags.Changed(fraction.name) && !isFraction(fraction.value, fraction.maxValue) {
			return recalibration, console.NewUsageError("--%s is %g, expected %g to %g", fraction.name, fraction.value, minFraction, fraction.maxValue)
		}
		*fraction.targetPPB = calibration.ConvertToPPB(fraction.value)
	}
	if flags.Changed("outage-reserve") {
		recalibration.Options.OutageReserve = &r.outageReserve
	}
	if flags.Changed("no-panels") {
		recalibration.HasNoPanels = &r.hasNoPanels
	}
	err := r.rule.setOptions(&recalibration.Options)
	return recalibration, err
}
