package main

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/calibration"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type calibrateFlags struct {
	*pflag.FlagSet
	byzantineCount           uint16
	delta, epsilon, maxShare float64
	outageReserve            uint64
	genesisPath, outputPath  string
	validity                 time.Duration
	hasNoPanels              bool
}

func newCalibrateCommand(app *application) *cobra.Command {
	var flags calibrateFlags
	command := &cobra.Command{
		Use:   "calibrate VOTES.csv",
		Short: "Derive each domain's budgets and commit threshold from labelled votes",
		Long: `Derive each domain's budgets and commit threshold from labelled votes.

VOTES.csv has one row per validator and case, with the columns item_id, domain, truth (valid, invalid),
validator, lineage and verdict (endorse, reject, abstain), and optionally weight, source,
judge_version and policy_digest. "declog judge collect" writes it.
An uncalibrated domain is a result, not an error: the exit code is 0.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return app.calibrateFile(arguments[0], &flags) },
	}
	defaults := calibration.NewDefaultOptions()
	flags.FlagSet = command.Flags()
	flags.Uint16Var(&flags.byzantineCount, "byzantine", 0, "number `f` of validators that may lie (default: as in genesis, else N/12)")
	flags.Float64Var(&flags.delta, "delta", float64(defaults.DeltaPPB)/policy.Billion, "`risk` that a harmful proposal exceeds the wrong-endorsement budget")
	flags.Float64Var(&flags.epsilon, "epsilon", float64(defaults.EpsilonPPB)/policy.Billion, "`risk` that a valid proposal exceeds the unusable-vote budget")
	flags.Float64Var(&flags.maxShare, "max-lineage-share", 0, "largest `share` of the effective weight for one lineage (default 1.5/L for L lineages)")
	flags.Uint64Var(&flags.outageReserve, "outage-reserve", 0, "floor of u in effective `weight` (default: largest lineage plus up to the 99.5th percentile of the rest)")
	flags.BoolVar(&flags.hasNoPanels, "no-panels", false, noPanelsUsage)
	flags.StringVar(&flags.genesisPath, "genesis", "", "take validators, weights, sources and f from this genesis `file`")
	flags.StringVar(&flags.outputPath, "output", "", "write a copy of --genesis with the new profiles to this `file`; it has a new log ID")
	flags.DurationVar(&flags.validity, "valid-for", defaultProfileValidity, "time until the profiles of --output expire")
	return command
}

const defaultProfileValidity = 30 * 24 * time.Hour

const minFraction, maxRisk = 1.0 / policy.Billion, float64(policy.MaxRiskPPB) / policy.Billion

func isFraction(value, maxValue float64) bool { return value >= minFraction && value <= maxValue }

func checkRisks(delta, epsilon float64) error {
	if !isFraction(delta, maxRisk) || !isFraction(epsilon, maxRisk) {
		return newUsageError("--delta is %g and --epsilon is %g, expected %g to %g", delta, epsilon, minFraction, maxRisk)
	}
	return nil
}

func (f *calibrateFlags) validateValues() error {
	switch {
	case f.Changed("max-lineage-share") && !isFraction(f.maxShare, 1):
		return newUsageError("--max-lineage-share is %g, expected a fraction above 0 and up to 1", f.maxShare)
	case f.outputPath != "" && (f.genesisPath == "" || f.Changed("byzantine")):
		return newUsageError("--output requires --genesis, and takes f from there instead of --byzantine")
	case f.validity <= 0:
		return newUsageError("--valid-for is %s, expected a positive duration", f.validity)
	}
	return checkRisks(f.delta, f.epsilon)
}

func (app *application) calibrateFile(path string, flags *calibrateFlags) error {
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
		committee = log.Validators
	}
	votes, err := readVotesFile(path, committee)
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
		calibrated, err := calibration.ReplaceProfiles(log, reports, filepath.Base(path), time.Now().Add(flags.validity).UnixMilli())
		if err != nil {
			return err
		}
		if err := genesis.WriteFile(flags.outputPath, calibrated); err != nil {
			return err
		}
	}
	if app.jsonOutput {
		return app.printJSON(map[string]any{
			"domains": reports, "validators": len(votes.Validators), "byzantine": byzantineCount, "notice": calibration.RiskNotice,
		})
	}
	fmt.Fprintf(app.stdout, "%d validators, f = %d. Budgets and thresholds are in effective weight.\n\n", len(votes.Validators), byzantineCount)
	for _, domain := range slices.Sorted(maps.Keys(reports)) {
		app.printCalibrationReport(domain, reports[domain])
	}
	fmt.Fprintln(app.stdout, calibration.RiskNotice)
	return nil
}

func (app *application) printCalibrationReport(domain string, report *calibration.Report) {
	formatBudget := func(weight *uint64) string {
		if weight == nil {
			return "unknown"
		}
		return strconv.FormatUint(*weight, 10)
	}
	table := tabwriter.NewWriter(app.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: %s\n", escapeText(domain), report.Summarize())
	fmt.Fprintf(table, "  cases\t%d harmful, %d valid\n", report.HarmfulCases, report.ValidCases)
	fmt.Fprintf(table, "  weight\tW = %d, F = %d, lineage share up to %.4g\n", report.TotalWeight, report.ByzantineWeight, report.MaxLineageShare)
	fmt.Fprintf(table, "  e\tmeasured %s at delta %g, floor %d (largest fault domain)\n", formatBudget(report.MeasuredE), report.Delta, report.FaultDomainWeight)
	fmt.Fprintf(table, "  u\tmeasured %s at epsilon %g, floor %d (outage reserve)\n", formatBudget(report.MeasuredU), report.Epsilon, report.OutageReserve)
	if report.IsFeasible {
		fmt.Fprintf(table, "  interval\tthresholds %d to %d are feasible\n", *report.MinThreshold, *report.MaxThreshold)
		fmt.Fprintf(table, "  fault domains\t%s must fail to reach the threshold, or %s with f lying validators\n", describeFailures(report.Failures), describeFailures(report.FailuresWithByzantine))
	}
	if report.Panels != nil {
		fmt.Fprintf(table, "  panels\t%s\n", report.Panels.Summarize())
	}
	fmt.Fprintf(table, "  plain quorum\tthreshold %d would need delta %g and epsilon %g\n", report.PlainQuorum.Threshold, report.PlainQuorum.Delta, report.PlainQuorum.Epsilon)
	for _, point := range report.Supported {
		fmt.Fprintf(table, "  supported\tthreshold %d at delta %g and epsilon %g\n", point.Threshold, point.Delta, point.Epsilon)
	}
	if !report.IsFeasible && len(report.Supported) == 0 {
		fmt.Fprintln(table, "  supported\tno threshold above the floors, at any delta and epsilon up to 0.5")
	}
	for _, lineage := range report.Lineages {
		scaling := ""
		if lineage.IsScaled {
			scaling = " (scaled down)"
		}
		fmt.Fprintf(table, "  lineage %s\tweight %d%s, e = %s, r = %d, u = %d\n", escapeText(lineage.Name),
			lineage.Weight, scaling, formatBudget(lineage.WrongEndorsements), lineage.RejectionBudget, lineage.AbstentionBudget)
	}
	if len(report.NeverExceeded) > 0 {
		fmt.Fprintf(table, "  never exceeded\t%s\n", escapeText(strings.Join(report.NeverExceeded, ", ")))
	}
	for _, warning := range report.Warnings {
		fmt.Fprintf(table, "  warning\t%s\n", warning)
	}
	fmt.Fprintln(table)
	printCorrelations(table, "wrong endorsements", report.Lineages, report.WrongEndorsementCorrelation)
	printCorrelations(table, "unusable votes", report.Lineages, report.UnusableVoteCorrelation)
	_ = table.Flush()
}

func describeFailures(failures *calibration.FailureCount) string {
	if failures.Minimum < len(failures.Domains) {
		return fmt.Sprintf("%d to %d", failures.Minimum, len(failures.Domains))
	}
	return strconv.Itoa(failures.Minimum)
}

// printCorrelations prints the lower triangle of matrix, with columns numbered like its rows.
func printCorrelations(table io.Writer, subject string, lineages []calibration.LineageReport, matrix [][]*float64) {
	fmt.Fprintf(table, "  correlation of %s between lineages (- if one never varies)\n  \t", subject)
	for column := range len(matrix) - 1 {
		fmt.Fprintf(table, "%5d  ", column+1)
	}
	for row, correlations := range matrix {
		fmt.Fprintf(table, "\n  %d %s\t", row+1, escapeText(lineages[row].Name))
		cells := make([]string, row)
		for column, correlation := range correlations[:row] {
			if cells[column] = "    -"; correlation != nil {
				cells[column] = fmt.Sprintf("%5.2f", *correlation)
			}
		}
		fmt.Fprint(table, strings.Join(cells, "  "))
	}
	fmt.Fprint(table, "\n\n")
}
