package readcmd

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/internal/operator/judgereport"
)

func NewReportCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var candidateVersion string
	options := judgereport.NewDefaultOptions()
	command := &cobra.Command{
		Use:   "report --config C",
		Short: "Report the judges' disagreement and cost, and what a candidate or a calibration would change",
		Long: `Report on the latest entries: outcomes, disagreement by lineage, latency, tokens and cost. For an observed domain, add the
predicted escalation rate and the labels still needed. For a shadow judge, add the outcomes that it would have changed.

The exit code is 4 if a candidate is flagged. With --candidate, it is 0 only if that version has passed, and 5 if that is still open.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return console.NewUsageError("%v", err)
			}
			if command.Flags().Changed("candidate") && candidateVersion == "" {
				return console.NewUsageError("--candidate is empty, expected a judge version")
			}
			options.SampleSecrets = collection.GetSecretDirectory(flags.ConfigPath)
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				report, err := judgereport.FetchReport(ctx, cluster, options)
				if err != nil {
					return err
				}
				if app.JSONOutput {
					err = app.PrintJSON(report)
				} else {
					err = writeJudgeReport(app.Stdout, report)
				}
				if err != nil {
					return err
				}
				return checkCandidates(report, candidateVersion)
			})
		},
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	addReportFlags(command.Flags(), &options)
	command.Flags().StringVar(&options.Domain, "domain", "", "cover only the domain `NAME`")
	command.Flags().StringVar(&candidateVersion, "candidate", "", "exit with 0 only if the shadow judge with this `VERSION` has passed")
	return command
}

// addReportFlags adds the flags that report and ui share.
func addReportFlags(flags *pflag.FlagSet, options *judgereport.Options) {
	flags.Uint64Var(&options.EntryCount, "entries", options.EntryCount, "report on the latest `N` entries")
	flags.Var(options.Prices, "price", "`NAME=INPUT,OUTPUT`: the prices of a million tokens of a judge version, or of a lineage's judge in force (repeatable)")
	flags.Float64Var(&options.Delta, "delta", options.Delta, "count the harmful labels that an observed domain needs for this `RISK`")
	flags.Float64Var(&options.Epsilon, "epsilon", options.Epsilon, "count the valid labels that an observed domain needs for this `RISK`")
	flags.Float64Var(&options.MaxRegressionRate, "max-regression-rate", options.MaxRegressionRate, "flag a candidate with which more than this `SHARE` of the entries would lose their commit or refusal")
}

// checkCandidates returns the error that sets the exit code. If requiredVersion is not empty, other candidates do not affect it.
func checkCandidates(report *judgereport.Report, requiredVersion string) error {
	var openErr error
	isFound := requiredVersion == ""
	for _, candidate := range report.Unverified.Candidates {
		isRequired := candidate.JudgeVersion == requiredVersion
		err := fmt.Errorf("candidate %q in %s is %s: %s", candidate.JudgeVersion, candidate.Lineage, candidate.State, candidate.Reason)
		switch {
		case candidate.State == judgereport.StateFlagged && (isRequired || requiredVersion == ""):
			return &console.ExitError{Code: console.ExitEscalated, Err: fmt.Errorf("%w; see the entries %v", err, candidate.Regressions.ExampleIndexes)}
		case isRequired && candidate.State == judgereport.StateInconclusive && candidate.IsConfirmed:
			openErr = err
		}
		isFound = isFound || isRequired && candidate.IsConfirmed
	}
	switch {
	case !isFound && report.Unverified.AreCandidatesWithheld:
		return fmt.Errorf("the verdicts of candidate %q are shown only to a client with the operator role", requiredVersion)
	case !isFound:
		openErr = fmt.Errorf("in no lineage do enough validators report a shadow judge with the version %q", requiredVersion)
	case openErr == nil:
		return nil
	}
	return &console.ExitError{Code: console.ExitNoDecision, Err: openErr}
}

func writeJudgeReport(output io.Writer, report *judgereport.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "The report covers %s.\n", report.Period.DescribeRange())
	for _, section := range report.ListSections() {
		source := "validators' unverified statements"
		if section.IsVerified {
			source = "from verified entries"
		}
		if fmt.Fprintf(table, "\n%s (%s)\n", console.EscapeText(section.Title), source); section.State != "" {
			fmt.Fprintf(table, "  %s: %s\n", strings.ToUpper(string(section.State)), section.Summary)
		}
		fmt.Fprintf(table, "  %s\n", strings.ToUpper(strings.Join(section.Headings, "\t")))
		for _, row := range section.Rows {
			texts := make([]string, len(row))
			for column, cell := range row {
				texts[column] = console.EscapeText(cell.Text)
				for _, index := range cell.Indexes {
					texts[column] += fmt.Sprintf(" #%d", index)
				}
			}
			fmt.Fprintf(table, "  %s\n", strings.Join(texts, "\t"))
		}
		for _, note := range section.Notes {
			fmt.Fprintf(table, "  %s\n", console.EscapeText(note))
		}
	}
	return table.Flush()
}
