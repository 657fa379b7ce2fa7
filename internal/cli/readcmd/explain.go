package readcmd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
)

func NewExplainCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var omitsEvidence, showsTiming bool
	command := &cobra.Command{
		Use:   "explain INDEX|ID --config C",
		Short: "Explain a decision: its votes, the evidence that they cite, and the rules of that time",
		Args:  cobra.ExactArgs(1),
		RunE: flags.NewEntryRunner(func(ctx context.Context, cluster *client.Client, selector console.EntrySelector) error {
			if showsTiming {
				return explainTiming(ctx, app, cluster, selector)
			}
			return explainEntry(ctx, app, cluster, selector, omitsEvidence)
		}),
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	command.Flags().BoolVar(&omitsEvidence, "no-evidence", false, "do not fetch the evidence, and print no excerpts")
	command.Flags().BoolVar(&showsTiming, "timing", false, "show instead where the time went, and the last required voter")
	return command
}

func explainEntry(ctx context.Context, app *console.Application, cluster *client.Client, selector console.EntrySelector, omitsEvidence bool) error {
	decision, err := selector.FetchDecision(ctx, cluster, false)
	if err != nil {
		return err
	}
	// Each of the three parts waits for a read barrier, so they run together.
	getExecution := sync.OnceValues(func() ([]audit.Summary, error) { return audit.FetchExecution(ctx, cluster, decision) })
	getReferences := sync.OnceValue(func() audit.References { return audit.FetchReferences(ctx, cluster, decision) })
	go getExecution() //nolint:errcheck // The call below returns the result.
	go getReferences()
	explanation, err := audit.FetchExplanation(ctx, cluster, decision, omitsEvidence)
	if err != nil {
		return err
	}
	if !omitsEvidence {
		explanation.AddRationale(ctx, cluster, decision)
	}
	if explanation.Execution, err = getExecution(); errors.Is(err, context.Canceled) || errors.Is(err, client.ErrVerification) {
		return err
	} else if err != nil { // Only the execution needs a quorum.
		explanation.ExecutionError = err.Error()
	}
	explanation.References = getReferences()
	if app.JSONOutput {
		return app.PrintJSON(explanation)
	}
	if err := app.PrintReport(decision, explanation.Report); err != nil {
		return err
	}
	printExecution(app, explanation.Execution)
	if explanation.ExecutionError != "" {
		app.PrintText("\nexecution: unknown (%s)", console.EscapeText(explanation.ExecutionError))
	}
	printReferences(app, explanation.References)
	if explanation.Redaction != "" {
		app.PrintText("\n%s", console.EscapeText(explanation.Redaction))
	}
	printRules(app, explanation)
	for _, citation := range explanation.Citations {
		PrintCitation(app, citation)
	}
	return nil
}

func printReferences(app *console.Application, references audit.References) {
	if resolution := references.Resolution; resolution != nil {
		app.PrintText("\nresolved in entry %d: %s", resolution.Index, console.EscapeText(resolution.Reason))
	}
	if len(references.Denials) > 0 {
		app.PrintText("\ndenied claims:")
	}
	for _, denial := range references.Denials {
		app.PrintText("  %s  entry %d: %s", denial.Time, denial.Index, console.EscapeText(denial.Reason))
	}
	if label, verdict := references.Label, "valid"; label != nil {
		if references.IsHarmful {
			verdict = "harmful"
		}
		app.PrintText("\nlabelled %s in entry %d: %s", verdict, label.Index, console.EscapeText(label.Reason))
	}
	if restriction := references.Restriction; restriction != nil {
		app.PrintText("\nrestricted by entry %d: %s", restriction.Index, console.EscapeText(restriction.Reason))
	}
	if references.Withdrawal != "" {
		app.PrintText("\n%s", references.Withdrawal)
	}
	if references.Unusability != "" {
		app.PrintText("\n%s", references.Unusability)
	}
	for _, warning := range references.Warnings {
		app.PrintText("\n%s", console.EscapeText(warning))
	}
}

func printRules(app *console.Application, explanation *audit.Explanation) {
	if policy := explanation.Policy; policy != nil {
		app.PrintText("\npolicy: %s, revision %d (%.16s)\n  %s", console.EscapeText(explanation.Domain), policy.Revision, policy.Digest, console.EscapeText(policy.Description))
		for _, obligation := range policy.Obligations {
			app.PrintText("  requires %s", console.EscapeText(obligation.Name+": "+obligation.Description))
		}
	}
	if profile := explanation.Profile; profile != nil {
		app.PrintText("\nprofile: %s (%.16s), valid until %s", console.EscapeText(profile.Provenance), profile.Digest, profile.ExpiresAt.Format(time.RFC3339))
		app.PrintText("  measured on %d harmful and %d valid cases", profile.HarmfulCases, profile.ValidCases)
		app.PrintText("  a harmful proposal drawn like those cases commits with a probability below %g, at 95%% confidence", profile.Delta)
		if len(profile.ZeroMinimums) > 0 {
			app.PrintText("  no guaranteed veto for %s: %s", console.EscapeText(strings.Join(profile.ZeroMinimums, ", ")), calibration.ZeroMinimumNotice)
		}
		for _, lineage := range slices.Sorted(maps.Keys(profile.JudgeVersions)) {
			app.PrintText("  %s ran %s", console.EscapeText(lineage), console.EscapeText(strings.Join(profile.JudgeVersions[lineage], ", ")))
		}
	}
}

func PrintCitation(app *console.Application, citation audit.Citation) {
	subject := "the change"
	if citation.Obligation != "" {
		subject = citation.Obligation
	}
	app.PrintText("\n%d %s votes on %s, from %s:", len(citation.Validators), citation.Verdict, console.EscapeText(subject), console.EscapeText(strings.Join(citation.Lineages, ", ")))
	if citation.Item == 0 {
		app.PrintText("  they cite no item; the objection above gives the cause")
		return
	}
	source := audit.DescribeLocation(citation.Item, citation.ItemName, citation.Location)
	if citation.Attestor != "" {
		source += ", signed by " + citation.Attestor
	}
	app.PrintText("  %s", console.EscapeText(source))
	fmt.Fprint(app.Stdout, console.EscapeLines(citation.Excerpt, "  | "))
	if citation.IsTruncated {
		app.PrintText("  (truncated; 'declog evidence' has the whole item)")
	}
}
