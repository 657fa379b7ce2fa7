package readcmd

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
)

func NewRationaleCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	command := &cobra.Command{
		Use:   "rationale INDEX|ID --config C",
		Short: "Print the free text that judges gave with their votes",
		Long:  "Print the free text that judges gave with their votes. It is verified against the signed ballots, but never decides anything.",
		Args:  cobra.ExactArgs(1),
		RunE: flags.NewEntryRunner(func(ctx context.Context, cluster *client.Client, selector console.EntrySelector) error {
			return printRationales(ctx, app, cluster, selector)
		}),
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	return command
}

func printRationales(ctx context.Context, app *console.Application, cluster *client.Client, selector console.EntrySelector) error {
	decision, err := selector.FetchDecision(ctx, cluster, false)
	if err != nil {
		return err
	}
	reports, err := audit.FetchRationales(ctx, cluster, decision)
	if err != nil {
		return err
	}
	if app.JSONOutput {
		return cmp.Or(app.PrintJSON(map[string]any{"index": decision.Index, "rationales": reports}), checkRationalesAreRead(reports))
	}
	var text strings.Builder
	if len(reports) == 0 {
		fmt.Fprintf(&text, "No vote of entry %d has a rationale.\n", decision.Index)
	}
	for _, report := range reports {
		if report.AwaitsDispersal {
			report.Verdict += " (the text is not yet durable)"
		}
		fmt.Fprintf(&text, "%s (%s): %s\n", console.EscapeText(report.Validator), console.EscapeText(report.Lineage), report.Verdict)
		if report.Error != "" {
			report.Text = "unavailable: " + report.Error
		}
		text.WriteString(console.EscapeLines(report.Text, "  "))
	}
	_, err = fmt.Fprint(app.Stdout, text.String())
	return cmp.Or(err, checkRationalesAreRead(reports))
}

func checkRationalesAreRead(reports []audit.Rationale) error {
	var names []string
	for _, report := range reports {
		if report.Error != "" {
			names = append(names, report.Validator)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return &console.ExitError{Code: console.ExitFailure, Err: fmt.Errorf("the rationales of %q could not be read", names)}
}
