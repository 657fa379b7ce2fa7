package console

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/policy"
)

func (app *Application) PrintCalibrationReport(domain string, report *calibration.Report) {
	formatBudget := func(weight *uint64) string {
		if weight == nil {
			return "unknown"
		}
		return strconv.FormatUint(*weight, 10)
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: %s\n", EscapeText(domain), report.Summarize())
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
	for _, zone := range report.Zones {
		result := "commits STOP: " + EscapeText(zone.Reason)
		if zone.IsSurvived {
			result = fmt.Sprintf("%.2f%% of the valid cases commit, with a margin of %d", 100*zone.CommitRate, zone.Margin)
		}
		fmt.Fprintf(table, "  without zone %s\t%s\n", EscapeText(zone.Name), result)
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
		fmt.Fprintf(table, "  lineage %s\tweight %d%s, e = %s, r = %d, minimum %d\n", EscapeText(lineage.Name),
			lineage.Weight, scaling, formatBudget(lineage.WrongEndorsements), lineage.RejectionBudget, lineage.Minimum)
	}
	if len(report.ZeroMinimums) > 0 {
		fmt.Fprintf(table, "  no guaranteed veto\t%s: %s\n", EscapeText(strings.Join(report.ZeroMinimums, ", ")), calibration.ZeroMinimumNotice)
	}
	if len(report.NeverExceeded) > 0 {
		fmt.Fprintf(table, "  never exceeded\t%s\n", EscapeText(strings.Join(report.NeverExceeded, ", ")))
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
		fmt.Fprintf(table, "\n  %d %s\t", row+1, EscapeText(lineages[row].Name))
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

// profileSummary is a domain's commit threshold and the risks at which it was calibrated.
type profileSummary struct {
	Threshold   uint64  `json:"threshold"`
	TotalWeight uint64  `json:"total_weight"`
	Delta       float64 `json:"delta"`
	Epsilon     float64 `json:"epsilon"`
	// PanelSize and PanelThreshold describe the first panel, if any.
	PanelSize      int    `json:"panel_size,omitempty"`
	PanelThreshold uint64 `json:"panel_threshold,omitempty"`
}

// ReportProfiles prints the thresholds and risks of log as text, and returns them by domain for JSON output.
func (app *Application) ReportProfiles(log *genesis.Log) map[string]profileSummary {
	app.PrintText("%d validators, of which f = %d may lie; ordering quorum %d", len(log.Validators), log.ByzantineCount, log.Committee.GetQuorumSize())
	summaries := map[string]profileSummary{}
	for _, domain := range log.ListDomains() {
		if domain.IsObserved {
			app.PrintText("  %-9s observed: gateways pass its calls", domain.Name)
			continue
		}
		if domain.Rule == nil {
			app.PrintText("  %-9s uncalibrated", domain.Name)
			continue
		}
		if defect := domain.FindDefect(); defect != nil {
			app.PrintText("  %-9s uncalibrated: %v; see `declog status`", domain.Name, defect)
			continue
		}
		summary := profileSummary{
			Threshold: domain.Rule.Threshold, TotalWeight: domain.Rule.TotalWeight,
			Delta:   float64(domain.Rule.Profile.GetDeltaPpb()) / policy.Billion,
			Epsilon: float64(domain.Rule.Profile.GetEpsilonPpb()) / policy.Billion,
		}
		app.PrintText("  %-9s commits at %d of %d effective weight (%.1f%%), with delta %.2g and epsilon %.2g",
			domain.Name, summary.Threshold, summary.TotalWeight, 100*float64(summary.Threshold)/float64(summary.TotalWeight), summary.Delta, summary.Epsilon)
		if panels := domain.Rule.Panels; len(panels) > 0 {
			summary.PanelSize, summary.PanelThreshold = panels[0].Members.Count(), panels[0].Threshold
			app.PrintText("  %-9s or at %d of %d in a panel of %d validators", "", summary.PanelThreshold, panels[0].Weight, summary.PanelSize)
		}
		if stages := domain.Rule.ListZoneStages(); len(stages) > 0 {
			app.PrintText("  %-9s or at %d of %d without a zone", "", stages[0].Threshold, stages[0].Weight)
		}
		summaries[domain.Name] = summary
	}
	app.PrintText("  %s", calibration.RiskNotice)
	app.PrintZones(log)
	return summaries
}
