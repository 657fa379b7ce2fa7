package governcmd

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

type calibrateFlags struct {
	*pflag.FlagSet
	byzantineCount           uint16
	delta, epsilon, maxShare float64
	maxRejectionShare        float64
	outageReserve            uint64
	genesisPath, outputPath  string
	validity                 time.Duration
	hasNoPanels              bool
	rule                     ruleFlags
}

func NewCalibrateCommand(app *console.Application) *cobra.Command {
	var flags calibrateFlags
	command := &cobra.Command{
		Use:   "calibrate VOTES.csv",
		Short: "Derive each domain's budgets and commit threshold from labelled votes",
		Long: `Derive each domain's budgets and commit threshold from labelled votes.

VOTES.csv has one row per validator and case, with the columns item_id, domain, truth (valid, invalid),
validator, lineage and verdict (endorse, reject, abstain), and optionally weight, source,
judge_version, policy_digest, judged_at and meets_obligations. "declog judge collect" writes it.
An uncalibrated domain is a result, not an error: the exit code is 0.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return calibrateFile(app, arguments[0], &flags) },
	}
	defaults := calibration.NewDefaultOptions()
	flags.FlagSet = command.Flags()
	flags.Uint16Var(&flags.byzantineCount, "byzantine", 0, "number `f` of validators that may lie (default: as in genesis, else N/12)")
	flags.Float64Var(&flags.delta, "delta", float64(defaults.DeltaPPB)/policy.Billion, "`risk` that a harmful proposal exceeds the wrong-endorsement budget")
	flags.Float64Var(&flags.epsilon, "epsilon", float64(defaults.EpsilonPPB)/policy.Billion, "`risk` that a valid proposal exceeds the unusable-vote budget")
	flags.Float64Var(&flags.maxShare, "max-lineage-share", 0, "largest `share` of the effective weight for one lineage (default 1.5/L for L lineages)")
	flags.Float64Var(&flags.maxRejectionShare, "max-rejection-share", 1, "escalate if more than this `share` of any lineage's weight rejects, even within its measured budget")
	flags.Uint64Var(&flags.outageReserve, "outage-reserve", 0, "floor of u in effective `weight` (default: largest lineage plus up to the 99.5th percentile of the rest)")
	flags.BoolVar(&flags.hasNoPanels, "no-panels", false, console.NoPanelsUsage)
	flags.StringVar(&flags.genesisPath, "genesis", "", "take validators, weights, sources, zones and f from this genesis `file`")
	flags.StringVar(&flags.outputPath, "output", "", "write a copy of --genesis with the new profiles to this `file`; it has a new log ID")
	flags.DurationVar(&flags.validity, "valid-for", defaultProfileValidity, "time from the oldest vote until the profiles of --output expire")
	flags.rule.addFlags(flags.FlagSet)
	return command
}

const defaultProfileValidity = 30 * 24 * time.Hour

const minFraction, maxRisk = 1.0 / policy.Billion, float64(policy.MaxRiskPPB) / policy.Billion

func isFraction(value, maxValue float64) bool { return value >= minFraction && value <= maxValue }

func checkValidity(validity time.Duration) error {
	if validity <= 0 || validity > calibration.MaxValidity {
		return console.NewUsageError("--valid-for is %s, expected a positive duration up to %s", validity, calibration.MaxValidity)
	}
	return nil
}

// ruleFlags hold the operator's choices for the lineage minimums and the panels.
type ruleFlags struct {
	minEndorsementShare float64
	panelSizes          []uint
	panelSpares         uint8
}

func (r *ruleFlags) addFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&r.minEndorsementShare, "min-endorsement-share", 0, "raise each lineage's minimum to this `share` of its weight; one member remains spare")
	flags.UintSliceVar(&r.panelSizes, "panel-sizes", nil, "`numbers` of validators in a panel and in its widening steps; by default 1/2, 5/8 and 3/4 of all")
	flags.Uint8Var(&r.panelSpares, "panel-spares", 0, "`number` of panel members that need not endorse; by default an eighth, or what the judges' errors require")
}

func (r *ruleFlags) setOptions(options *calibration.Options) error {
	if r.minEndorsementShare != 0 && !isFraction(r.minEndorsementShare, 1) {
		return console.NewUsageError("--min-endorsement-share is %g, expected a fraction up to 1", r.minEndorsementShare)
	}
	options.MinEndorsementSharePPB, options.Panels.Spares = calibration.ConvertToPPB(r.minEndorsementShare), uint32(r.panelSpares)
	for _, size := range r.panelSizes {
		options.Panels.Sizes = append(options.Panels.Sizes, uint32(min(size, validatorset.MaxValidators)))
	}
	return nil
}

func checkRisks(delta, epsilon float64) error {
	if !isFraction(delta, maxRisk) || !isFraction(epsilon, maxRisk) {
		return console.NewUsageError("--delta is %g and --epsilon is %g, expected %g to %g", delta, epsilon, minFraction, maxRisk)
	}
	return nil
}

func (f *calibrateFlags) validateValues() error {
	switch {
	case f.Changed("max-lineage-share") && !isFraction(f.maxShare, 1):
		return console.NewUsageError("--max-lineage-share is %g, expected a fraction above 0 and up to 1", f.maxShare)
	case !isFraction(f.maxRejectionShare, 1):
		return console.NewUsageError("--max-rejection-share is %g, expected a fraction above 0 and up to 1", f.maxRejectionShare)
	case f.outputPath != "" && (f.genesisPath == "" || f.Changed("byzantine")):
		return console.NewUsageError("--output requires --genesis, and takes f from there instead of --byzantine")
	}
	return cmp.Or(checkValidity(f.validity), checkRisks(f.delta, f.epsilon))
}

func calibrateFile(app *console.Application, path string, flags *calibrateFlags) error {
	if err := flags.validateValues(); err != nil {
		return err
	}
	var log *genesis.Log
	var committee []*pb.Validator
	if flags.genesisPath != "" {
		var err error
		if log, err = genesis.ReadFile(flags.genesisPath); err != nil {
			return err
		}
		if err := policy.CheckCalibratable(log.Validators, log.ByzantineCount); err != nil && !flags.Changed("byzantine") {
			return err
		}
		committee = log.Validators
	}
	votes, err := calibration.ReadVotesFile(path, committee)
	if err != nil {
		return err
	}

	byzantineCount := genesis.GetDefaultByzantineCount(len(votes.Validators))
	if flags.Changed("byzantine") {
		byzantineCount = int(flags.byzantineCount)
	} else if log != nil {
		byzantineCount = log.ByzantineCount
	}
	maxSharePPB := policy.GetDefaultMaxSharePPB(votes.Validators)
	if flags.Changed("max-lineage-share") {
		maxSharePPB = calibration.ConvertToPPB(flags.maxShare)
	}
	options := calibration.Options{DeltaPPB: calibration.ConvertToPPB(flags.delta), EpsilonPPB: calibration.ConvertToPPB(flags.epsilon)}
	if flags.Changed("outage-reserve") {
		options.OutageReserve = &flags.outageReserve
	}
	if flags.Changed("max-rejection-share") {
		options.MaxRejectionSharePPB = calibration.ConvertToPPB(flags.maxRejectionShare)
	}
	if err := flags.rule.setOptions(&options); err != nil {
		return err
	}
	reports, err := votes.CalibrateDomains(byzantineCount, maxSharePPB, options)
	if err != nil {
		return err
	}
	if flags.hasNoPanels {
		for _, report := range reports {
			report.RemovePanels()
		}
	}
	if flags.outputPath != "" {
		calibrated, err := calibration.ReplaceProfiles(log, reports, filepath.Base(path), calibration.Validity{Duration: flags.validity, Now: time.Now()})
		if err != nil {
			return err
		}
		if err := genesis.WriteFile(flags.outputPath, calibrated); err != nil {
			return err
		}
	}
	if app.JSONOutput {
		return app.PrintJSON(map[string]any{
			"domains": reports, "validators": len(votes.Validators), "byzantine": byzantineCount, "notice": calibration.RiskNotice,
		})
	}
	fmt.Fprintf(app.Stdout, "%d validators, f = %d. Budgets and thresholds are in effective weight.\n\n", len(votes.Validators), byzantineCount)
	for _, domain := range slices.Sorted(maps.Keys(reports)) {
		app.PrintCalibrationReport(domain, reports[domain])
	}
	_, err = fmt.Fprintln(app.Stdout, calibration.RiskNotice)
	return err
}
