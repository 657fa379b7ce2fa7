package governcmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/cli/readcmd"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func NewEscalationsCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("escalations", "List, inspect and resolve escalated proposals",
		"A resolution is an entry of its own that m of the n operators sign, or a team of reviewers. The escalated entry stays escalated.",
		newListEscalationsCommand(app), newShowEscalationCommand(app), newResolveCommand(app), newReviewCommand(app), newNotifyCommand(app))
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
			decision, err := fetchEscalation(ctx, cluster, selector)
			if err == nil {
				_, err = showEscalation(ctx, app, cluster, decision, omitsEvidence)
			}
			return err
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

// showEscalation returns the escalation's resolution, or nil.
func showEscalation(ctx context.Context, app *console.Application, cluster *client.Client, decision *verify.Decision, omitsEvidence bool) (*audit.Summary, error) {
	explanation, err := audit.FetchExplanation(ctx, cluster, decision, omitsEvidence)
	if err != nil {
		return nil, err
	}
	isEndorsement := func(citation audit.Citation) bool {
		return citation.Verdict == audit.FormatEnum(pb.Verdict_VERDICT_ENDORSE)
	}
	report := escalationReport{Report: explanation.Report, Dissent: slices.DeleteFunc(explanation.Citations, isEndorsement)}
	if resolution, err := cluster.GetResolution(ctx, decision.Index); err == nil {
		report.Resolution = new(audit.SummarizeDecision(resolution))
	} else if !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	if app.JSONOutput {
		return report.Resolution, app.PrintJSON(report)
	}
	if err := app.PrintDecision(decision); err != nil {
		return nil, err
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
	return report.Resolution, nil
}
