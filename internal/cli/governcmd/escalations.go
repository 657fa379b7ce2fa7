package governcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/cli/readcmd"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func NewEscalationsCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("escalations", "List, inspect and resolve escalated proposals",
		"A resolution is an entry of its own that m of the n operators sign. The escalated entry stays escalated.",
		newListEscalationsCommand(app), newShowEscalationCommand(app), newResolveCommand(app))
}

func newListEscalationsCommand(app *console.Application) *cobra.Command {
	var reader readcmd.LogCommand
	var filter audit.EscalationFilter
	var limit uint16
	command := &cobra.Command{
		Use:   "list --config C",
		Short: "List escalations, by default the open ones",
		Long:  "List escalations in log order. It reads and verifies the log from --from to its end, so pass --from on a long log.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := filter.Validate(); err != nil {
				return console.NewUsageError("%w", err)
			}
			cluster, err := reader.Cluster.OpenClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			reader.SelectFirstIndex(command, app, cluster)
			collector := audit.EscalationCollector{Filter: filter}
			err = reader.ReadEntries(command.Context(), cluster, func(decision *verify.Decision) error {
				collector.AddEntry(decision)
				return nil
			})
			if err != nil {
				return err
			}
			escalations := collector.ListEscalations()
			if excessCount := len(escalations) - int(limit); limit > 0 && excessCount > 0 {
				fmt.Fprintf(app.Stderr, "%d earlier escalations exceed --limit and are not listed.\n", excessCount)
				escalations = escalations[excessCount:]
			}
			return printEscalations(app, escalations)
		},
	}
	reader.Cluster.AddFlags(command, console.DefaultReadTimeout)
	flags := command.Flags()
	flags.Uint64Var(&reader.FirstIndex, "from", 0, "start at index `N` (default: the first retained entry)")
	flags.Uint16Var(&limit, "limit", 0, "list only the latest `N`; 0 means no limit")
	flags.StringVar(&filter.State, "state", audit.StateOpen, "`STATE`: open, approved, denied or all")
	flags.StringVar(&filter.Reason, "reason", "", "only this `REASON`, such as lineage_dissent or uncalibrated")
	flags.StringVar(&filter.Domain, "domain", "", "only this `DOMAIN`")
	flags.StringVar(&filter.Client, "client", "", "only proposals of this `CLIENT`")
	flags.StringVar(&filter.Lineage, "lineage", "", "only escalations that name this `LINEAGE`")
	flags.StringVar(&filter.ResourcePrefix, "resource", "", "only resources with this `PREFIX`")
	return command
}

func printEscalations(app *console.Application, escalations []audit.Escalation) error {
	if app.JSONOutput {
		for _, escalation := range escalations {
			if err := app.PrintJSON(escalation); err != nil {
				return err
			}
		}
		return nil
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "INDEX\tTIME\tSTATE\tREASON\tDOMAIN\tCLIENT\tCHANGE")
	for _, escalation := range escalations {
		reason := strings.Join(append([]string{escalation.EscalationReason}, escalation.Lineages...), " ")
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", escalation.Index, escalation.Time, escalation.State, console.EscapeText(reason),
			console.EscapeText(cmp.Or(escalation.Domain, "-")), console.EscapeText(escalation.Client), console.EscapeText(escalation.Change.Action+" "+escalation.Change.Resource))
	}
	return table.Flush()
}

func fetchEscalation(ctx context.Context, cluster *client.Client, selector console.EntrySelector) (*verify.Decision, error) {
	decision, err := selector.FetchDecision(ctx, cluster, false)
	if err == nil && decision.Outcome != pb.Outcome_OUTCOME_ESCALATED {
		return nil, fmt.Errorf("entry %d is %s, expected an escalation", decision.Index, audit.FormatEnum(decision.Outcome))
	}
	return decision, err
}

func newShowEscalationCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var omitsEvidence bool
	command := &cobra.Command{
		Use:   "show INDEX|ID --config C",
		Short: "Show who dissented, what they cited, and the resolution",
		Args:  cobra.ExactArgs(1),
		RunE: flags.NewEntryRunner(func(ctx context.Context, cluster *client.Client, selector console.EntrySelector) error {
			return showEscalation(ctx, app, cluster, selector, omitsEvidence)
		}),
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	command.Flags().BoolVar(&omitsEvidence, "no-evidence", false, "do not fetch the evidence, and print no excerpts")
	return command
}

// escalationReport is the output of 'declog escalations show --json'.
type escalationReport struct {
	audit.Report
	Dissent []audit.Citation `json:"dissent"`
	// Resolution is nil while the escalation is open.
	Resolution *audit.Summary `json:"resolution"`
}

func showEscalation(ctx context.Context, app *console.Application, cluster *client.Client, selector console.EntrySelector, omitsEvidence bool) error {
	decision, err := fetchEscalation(ctx, cluster, selector)
	if err != nil {
		return err
	}
	explanation, err := readcmd.FetchExplanation(ctx, cluster, decision, omitsEvidence)
	if err != nil {
		return err
	}
	isEndorsement := func(citation audit.Citation) bool {
		return citation.Verdict == audit.FormatEnum(pb.Verdict_VERDICT_ENDORSE)
	}
	report := escalationReport{Report: explanation.Report, Dissent: slices.DeleteFunc(explanation.Citations, isEndorsement)}
	if resolution, err := cluster.GetResolution(ctx, decision.Index); err == nil {
		report.Resolution = new(audit.SummarizeDecision(resolution))
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if app.JSONOutput {
		return app.PrintJSON(report)
	}
	if err := app.PrintDecision(decision); err != nil {
		return err
	}
	for _, citation := range report.Dissent {
		readcmd.PrintCitation(app, citation)
		app.PrintText("  cited by %s", console.EscapeText(strings.Join(citation.Validators, ", ")))
	}
	if report.Resolution == nil {
		app.PrintText("\nopen: no resolution yet")
	} else {
		app.PrintText("\n%s: entry %d, %s", report.Resolution.Outcome, report.Resolution.Index, console.EscapeText(report.Resolution.Reason))
	}
	return nil
}

func newResolveCommand(app *console.Application) *cobra.Command {
	var flags actionFlags
	var isApproved, isDenied bool
	command := &cobra.Command{
		Use:   "resolve INDEX|ID (--approve | --deny) --config C (--key K... | --output FILE)",
		Short: "Approve or deny an escalated change, with m operators' keys",
		Long: `Record the operators' answer to an escalation, at most once and within 90 days.
With --output, continue with 'declog governance sign' and 'declog governance submit'.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			selector, err := console.ParseEntrySelector(arguments[0])
			if err != nil {
				return err
			}
			if isApproved == isDenied {
				return console.NewUsageError("expected exactly one of --approve and --deny")
			}
			return flags.runAction(command, app, func(ctx context.Context, cluster *client.Client, state governance.State) (*governance.Draft, error) {
				escalation, err := fetchEscalation(ctx, cluster, selector)
				if err != nil {
					return nil, err
				}
				return wrapDraft(state)(state.DraftResolution(flags.reason, escalation, isApproved))
			})
		},
	}
	flags.addFlags(command, true, true)
	command.Flags().BoolVar(&isApproved, "approve", false, "approve the change")
	command.Flags().BoolVar(&isDenied, "deny", false, "deny the change")
	return command
}
