package labcmd

import (
	"fmt"
	"text/tabwriter"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/bench"
)

func printBenchProgress(app *console.Application, progress bench.Progress) {
	if app.JSONOutput {
		_ = app.PrintJSON(progress)
		return
	}
	fmt.Fprintf(app.Stdout, "%4.0f s  %7d commits  p50 %7.1f ms  p99 %7.1f ms",
		progress.ElapsedSeconds, progress.Commits, progress.CommitP50Ms, progress.CommitP99Ms)
	if claims := progress.Claims; claims != nil {
		fmt.Fprintf(app.Stdout, "  %7d claims  p50 %7.1f ms  p99 %7.1f ms", claims.Granted, claims.P50Ms, claims.P99Ms)
	}
	fmt.Fprintln(app.Stdout)
}

func printBenchReports(app *console.Application, reports []*bench.Report) error {
	if len(reports) > 0 && reports[0].Row != "" && !app.JSONOutput {
		return printFaultTable(app, reports)
	}
	for _, report := range reports {
		if err := printBenchReport(app, report); err != nil {
			return err
		}
	}
	return nil
}

func printFaultTable(app *console.Application, reports []*bench.Report) error {
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nrow\tp50 ms\tp99 ms\tfault p99\tgap\tresume\tnormal after\tgoodput\tleader changes\tjudge calls\tCPU-ms\tGC\tlag p99\tgate")
	for _, r := range reports {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%s\t%s\t%d\t%.1f\t%.1f\t%.0f%%\t%.0f\t%t\n", r.Row, r.CommitP50Ms, r.CommitP99Ms, r.FaultP99Ms,
			r.MaxCommitGapMs, formatOptionalNumber("%.0f", r.ResumeMs), formatOptionalNumber("%.0f", r.NormalAfterMs), formatOptionalNumber("%.2f", r.Goodput),
			r.LeaderChanges, r.JudgeCallsPerDecision, r.CPUMsPerDecision, 100*r.GCCPUFraction, r.GeneratorLagP99Ms, r.PassesGate)
	}
	fmt.Fprintln(table, "\nrow\tfield\tvalue\ttarget\tresult")
	for _, r := range reports {
		for _, target := range r.Targets {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", append([]any{r.Row}, target.FormatCells()...)...)
		}
	}
	for _, r := range reports {
		if r.ScenarioError != "" {
			fmt.Fprintf(table, "%s does not count: %s\n", r.Row, console.EscapeText(r.ScenarioError))
		}
	}
	return table.Flush()
}

func formatOptionalNumber(format string, number *float64) string {
	if number == nil {
		return "-"
	}
	return fmt.Sprintf(format, *number)
}

func printBenchReport(app *console.Application, report *bench.Report) error {
	if app.JSONOutput {
		return app.PrintJSON(report)
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nproposals\t%d: %d committed, %d refused, %d escalated, %d undecided\n",
		report.Submitted, report.Committed, report.Refused, report.Escalated, report.Undecided)
	fmt.Fprintf(table, "throughput\t%.0f decisions/s\n", report.DecidedPerSecond)
	fmt.Fprintf(table, "commit latency\tp50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, p99 without judge time %.1f ms\n",
		report.CommitP50Ms, report.CommitP99Ms, report.CommitP999Ms, report.OverheadP99Ms)
	for _, class := range report.Breakdown {
		fmt.Fprintf(table, "  %s\tp50 %.1f ms, p99 %.1f ms; %d proposals, %d in the slowest 1%%\n", class.Class, class.P50Ms, class.P99Ms, class.Count, class.SlowCount)
	}
	fmt.Fprintf(table, "quiet clients\tp99 %.1f ms\ngenerator's own lag\tp99 %.1f ms\n", report.QuietP99Ms, report.GeneratorLagP99Ms)
	if busiest := report.BusiestClient; busiest.Share > 0 {
		fmt.Fprintf(table,
			"busiest client\t%.0f%% of the load, %.2f%% committed, p99 %.1f ms, without judge time %.1f ms\n",
			100*busiest.Share, 100*busiest.CommittedFraction, busiest.P99Ms, busiest.OverheadP99Ms)
	}
	fmt.Fprintf(table, "valid committed\t%.2f%%\n", 100*report.ValidCommittedFraction)
	if overload := report.Overload; overload.RefusedCount > 0 {
		fmt.Fprintf(table,
			"overload\t%.0f decisions/s within 2 s; %d refused after p50 %.1f ms, p99 %.1f ms; "+
				"%d without either in 2 s\n",
			overload.PromptPerSecond, overload.RefusedCount, overload.RefusalP50Ms, overload.RefusalP99Ms,
			overload.UnansweredCount)
	}
	fmt.Fprintf(table, "harmful committed\t%d of %d (plain two-thirds counting: %d)\n",
		report.HarmfulCommitted, report.HarmfulSubmitted, report.PlainQuorumHarmful)
	fmt.Fprintf(table, "longest commit gap\t%.0f ms, %d leader changes\n", report.MaxCommitGapMs, report.LeaderChanges)
	if report.ResumeMs != nil {
		fmt.Fprintf(table, "first commit after the last step\t%.0f ms\n", *report.ResumeMs)
	}
	if report.FaultP99Ms > 0 {
		fmt.Fprintf(table, "fault\tp99 %.1f ms (before it %.1f ms), goodput %s, normal again after %s\n",
			report.FaultP99Ms, report.BaselineP99Ms, formatOptionalNumber("%.2f", report.Goodput), formatOptionalNumber("%.0f ms", report.NormalAfterMs))
	}
	if len(report.Faults) > 0 {
		fmt.Fprintf(table,
			"committed within 10 s\t%.2f%%, leaving out the time without a quorum and the 10 s after it\n",
			100*report.TimelyFraction)
	}
	for _, fault := range report.Faults {
		fmt.Fprintf(table,
			"  %s\tat %.0f s, no quorum for %.0f s, p99 below 1 s after %s; "+
				"p99 %.0f ms in the first 20 s, then %.0f ms\n",
			console.EscapeText(fault.Name), fault.StartSeconds, fault.NoQuorumSeconds,
			formatOptionalNumber("%.0f ms", fault.RecoveredAfterMs), fault.P99Ms, fault.LaterP99Ms)
	}
	if report.ScenarioError != "" {
		fmt.Fprintf(table, "scenario error\t%s\n", console.EscapeText(report.ScenarioError))
	}
	fmt.Fprintf(table, "errors\t%d verification failures, %d retries, %d overload errors, %d hedges\n",
		report.VerificationFailures, report.Retries, report.OverloadErrors, report.Hedges)
	if report.FirstError != "" {
		fmt.Fprintf(table, "first error\t%s\n", console.EscapeText(report.FirstError))
	}
	if claims := report.Claims; claims != nil {
		fmt.Fprintf(table, "claims\t%d granted, %d refused, %d unanswered; %d of %d second claims granted\n",
			claims.Granted, claims.Refused, claims.Unanswered, claims.SecondGranted, claims.SecondClaims)
		fmt.Fprintf(table, "claim speed\t%.0f claims/s, p50 %.1f ms, p99 %.1f ms\n", claims.GrantedPerSecond, claims.P50Ms, claims.P99Ms)
	}
	if report.FirstClaimError != "" {
		fmt.Fprintf(table, "first claim error\t%s\n", console.EscapeText(report.FirstClaimError))
	}
	if report.FollowedEntries+report.RandomReads+report.ReadErrors > 0 {
		fmt.Fprintf(table,
			"reads\t%d entries followed at a p99 age of %.0f ms, %d random reads at p99 %.1f ms, %d errors\n",
			report.FollowedEntries, report.FollowerLagP99Ms, report.RandomReads, report.ReadP99Ms, report.ReadErrors)
	}
	for _, step := range report.Steps {
		fmt.Fprintf(table, "%s\t%d times, mean %.1f ms, p99 %.1f ms\n", console.EscapeText(step.Name), step.Count, step.MeanMs, step.P99Ms)
	}
	for _, kind := range report.Traffic {
		fmt.Fprintf(table, "traffic/%s\t%.1f messages and %.1f KB per decision\n", console.EscapeText(kind.Name), kind.MessagesPerDecision, kind.BytesPerDecision/1000)
	}
	fmt.Fprintf(table, "cost per decision\t%.1f CPU-ms, %.0f KB sent, %.0f KB stored, %.1f judge calls\n",
		report.CPUMsPerDecision, report.NetworkBytesPerDecision/1000, report.StoredBytesPerDecision/1000, report.JudgeCallsPerDecision)
	fmt.Fprintf(table, "largest validator\t%d MiB resident\n", report.MaxRSSBytes>>20)
	fmt.Fprintf(table, "garbage collector\t%.0f%% of the CPU time\n", 100*report.GCCPUFraction)
	fmt.Fprintf(table, "passes the gate\t%t\n", report.PassesGate)
	return table.Flush()
}
