package readcmd

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/export"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func NewRecountCommand(app *console.Application) *cobra.Command {
	var reader LogCommand
	var names []string
	var exportDirectory string
	command := &cobra.Command{
		Use:   "recount --without NAME --config C",
		Short: "List the committed entries that depended on a lineage, source, validator or attestor",
		Long: `Apply each committed entry's own commit rule again, as if the named validators had abstained and the named attestors
had signed nothing. List the entries that do not pass, then the totals. The timeout applies to each entry.

` + audit.RecountNotice,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := reader.Cluster.OpenClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			reader.SelectFirstIndex(command, app, cluster)
			getGovernance := cluster.GetGovernance
			if reader.count > 0 { // A range that ends within the log needs no quorum.
				getGovernance = cluster.GetReportedGovernance
			}
			ctx, cancel := context.WithTimeout(command.Context(), reader.Cluster.Timeout)
			defer cancel()
			state, err := getGovernance(ctx)
			if err != nil {
				return err
			}
			exclusion, err := audit.ParseExclusion(state.Log, names)
			if err != nil {
				return console.NewUsageError("--without: %w", err)
			}
			return recountEntries(command.Context(), app, cluster, &reader, exclusion, exportDirectory)
		},
	}
	reader.addFlags(command)
	command.Flags().StringArrayVar(&names, "without", nil, "`NAME` of a lineage, source, validator or attestor, optionally with a prefix such as source:; repeatable")
	command.Flags().StringVar(&exportDirectory, "export", "", "`DIRECTORY` of 'declog export'; of its entries, only those that may not pass are read from the log")
	cobra.CheckErr(command.MarkFlagRequired("without"))
	return command
}

func recountEntries(ctx context.Context, app *console.Application, cluster *client.Client, reader *LogCommand, exclusion *audit.Exclusion, exportDirectory string) error {
	counts := map[string]int{}
	var exportedPassCount atomic.Uint64
	readEntries := audit.LogRange.ReadEntries
	if exportDirectory != "" {
		readEntries = export.NewCandidateReader(exportDirectory, export.SelectForRecount(exclusion, func(ctx context.Context, index uint64) (*verify.Decision, error) {
			ctx, cancel := context.WithTimeout(ctx, reader.Cluster.Timeout)
			defer cancel()
			return cluster.GetByIndex(ctx, index)
		}, &exportedPassCount), app.PrintNote)
	}
	bar, resumeIndex := app.NewProgressBar("entries"), reader.FirstIndex
	err := readEntries(reader.getRange(), ctx, cluster, func(decision *verify.Decision) error {
		resumeIndex = decision.Index
		bar.ShowCount(decision.Index-reader.FirstIndex, min(decision.Certificate.GetCheckpoint().GetHeader().GetCheckpoint().GetLogSize(), reader.getRange().GetEndIndex())-reader.FirstIndex)
		if decision.Outcome != pb.Outcome_OUTCOME_COMMITTED {
			return nil
		}
		recount, err := exclusion.RecountDecision(decision, func() (*pb.Manifest, error) {
			ctx, cancel := context.WithTimeout(ctx, reader.Cluster.Timeout)
			defer cancel()
			return cluster.GetManifest(ctx, decision)
		})
		if err != nil {
			return fmt.Errorf("entry %d: %w", decision.Index, err)
		}
		if counts[recount.Result]++; recount.Result == audit.ResultPasses {
			return nil
		}
		bar.Clear()
		return printRecount(app, audit.SummarizeDecision(decision), recount)
	})
	if bar.Clear(); err != nil && resumeIndex > reader.FirstIndex {
		return fmt.Errorf("%w; continue with --from %d", err, resumeIndex)
	} else if err != nil {
		return err
	}
	fails, undetermined, passes := counts[audit.ResultFails], counts[audit.ResultUndetermined], counts[audit.ResultPasses]+int(exportedPassCount.Load())
	if app.JSONOutput {
		return app.PrintJSON(map[string]any{
			"committed": fails + undetermined + passes, "fails": fails, "undetermined": undetermined, "passes": passes, "notice": audit.RecountNotice,
		})
	}
	app.PrintText("%d committed entries: %d fail, %d undetermined, %d pass\n%s", fails+undetermined+passes, fails, undetermined, passes, audit.RecountNotice)
	return nil
}

func printRecount(app *console.Application, summary audit.Summary, recount audit.Recount) error {
	if app.JSONOutput {
		return app.PrintJSON(struct {
			audit.Summary
			audit.Recount
		}{summary, recount})
	}
	cause := ""
	if len(recount.Obligations) > 0 {
		cause = "; loses support for " + strings.Join(recount.Obligations, ", ")
	} else if recount.RemainingWeight >= summary.Threshold {
		cause = "; a lineage exceeds its abstention budget"
	}
	_, err := fmt.Fprintf(app.Stdout, "%d  %s  %-12s  %s  weight %d, at most %d, threshold %d%s\n", summary.Index, summary.Time, recount.Result,
		console.EscapeText(summary.Change.Action+" "+summary.Change.Resource), recount.RemainingWeight, recount.PossibleWeight, summary.Threshold, console.EscapeText(cause))
	return err
}
