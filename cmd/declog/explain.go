package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/verify"
)

func newExplainCommand(app *application) *cobra.Command {
	var flags clusterFlags
	var omitsEvidence bool
	command := &cobra.Command{
		Use:   "explain INDEX|ID --config C",
		Short: "Explain a decision: its votes, the evidence that they cite, and the rules of that time",
		Args:  cobra.ExactArgs(1),
		RunE: flags.newEntryRunner(func(ctx context.Context, cluster *client.Client, selector entrySelector) error {
			return app.explainEntry(ctx, cluster, selector, omitsEvidence)
		}),
	}
	flags.addFlags(command, defaultReadTimeout)
	command.Flags().BoolVar(&omitsEvidence, "no-evidence", false, "do not fetch the evidence, and print no excerpts")
	return command
}

func (app *application) explainEntry(ctx context.Context, cluster *client.Client, selector entrySelector, omitsEvidence bool) error {
	decision, err := selector.fetchDecision(ctx, cluster, false)
	if err != nil {
		return err
	}
	explanation, err := fetchExplanation(ctx, cluster, decision, omitsEvidence)
	if err != nil {
		return err
	}
	if !omitsEvidence {
		explanation.AddRationale(ctx, cluster, decision)
	}
	if explanation.Execution, err = fetchExecution(ctx, cluster, decision); err != nil {
		return err
	}
	if app.jsonOutput {
		return app.printJSON(explanation)
	}
	if err := app.printReport(decision, explanation.Report); err != nil {
		return err
	}
	app.printExecution(explanation.Execution)
	if explanation.Redaction != "" {
		app.printText("\n%s", escapeText(explanation.Redaction))
	}
	app.printRules(explanation)
	for _, citation := range explanation.Citations {
		app.printCitation(citation)
	}
	return nil
}

func fetchExplanation(ctx context.Context, cluster *client.Client, decision *verify.Decision, omitsEvidence bool) (*audit.Explanation, error) {
	if omitsEvidence || len(decision.Entry.GetDecision().GetVotes().GetCitations()) == 0 {
		return audit.ExplainDecision(decision, nil)
	}
	evidence, err := cluster.GetBundle(ctx, decision)
	if errors.Is(err, client.ErrRedacted) {
		explanation, explainErr := audit.ExplainDecision(decision, nil)
		if explainErr == nil {
			explanation.Redaction = err.Error()
		}
		return explanation, explainErr
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the evidence, which --no-evidence skips: %w", err)
	}
	return audit.ExplainDecision(decision, evidence)
}

func (app *application) printRules(explanation *audit.Explanation) {
	if policy := explanation.Policy; policy != nil {
		app.printText("\npolicy: %s, revision %d (%.16s)\n  %s", escapeText(explanation.Domain), policy.Revision, policy.Digest, escapeText(policy.Description))
		for _, obligation := range policy.Obligations {
			app.printText("  requires %s", escapeText(obligation.Name+": "+obligation.Description))
		}
	}
	if profile := explanation.Profile; profile != nil {
		app.printText("\nprofile: %s (%.16s), valid until %s", escapeText(profile.Provenance), profile.Digest, profile.ExpiresAt.Format(time.RFC3339))
		app.printText("  measured on %d harmful and %d valid cases", profile.HarmfulCases, profile.ValidCases)
		app.printText("  a harmful proposal drawn like those cases commits with a probability below %g, at 95%% confidence", profile.Delta)
		if len(profile.ZeroMinimums) > 0 {
			app.printText("  no guaranteed veto for %s: %s", escapeText(strings.Join(profile.ZeroMinimums, ", ")), calibration.ZeroMinimumNotice)
		}
		for _, lineage := range slices.Sorted(maps.Keys(profile.JudgeVersions)) {
			app.printText("  %s ran %s", escapeText(lineage), escapeText(strings.Join(profile.JudgeVersions[lineage], ", ")))
		}
	}
}

func (app *application) printCitation(citation audit.Citation) {
	subject := "the change"
	if citation.Obligation != "" {
		subject = citation.Obligation
	}
	app.printText("\n%d %s votes on %s, from %s:", len(citation.Validators), citation.Verdict, escapeText(subject), escapeText(strings.Join(citation.Lineages, ", ")))
	if citation.Item == 0 {
		app.printText("  they cite no item; the objection above gives the cause")
		return
	}
	source := audit.DescribeLocation(citation.Item, citation.ItemName, citation.Location)
	if citation.Attestor != "" {
		source += ", signed by " + citation.Attestor
	}
	app.printText("  %s", escapeText(source))
	fmt.Fprint(app.stdout, escapeLines(citation.Excerpt, "  | "))
	if citation.IsTruncated {
		app.printText("  (truncated; 'declog evidence' has the whole item)")
	}
}
