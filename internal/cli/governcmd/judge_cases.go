package governcmd

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
)

func newJudgeCasesCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var export collection.Export
	var policyPaths []string
	command := &cobra.Command{
		Use:   "cases DIRECTORY --config C",
		Short: "Turn the log's escalations, resolutions and labels into calibration cases",
		Long: `Write each escalated or labelled proposal, with its evidence, into a directory for 'declog judge collect'.
Its label, or else its resolution, puts it into valid/ or invalid/. An open escalation goes into unlabelled/, and a harmful case
that fails an obligation into unsupported/. It needs the reader role. Run it again to add new cases.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				log, err := flags.FetchConfiguration(ctx, cluster)
				if err != nil {
					return err
				}
				if export.Policies, err = collection.ReadPolicies(log, policyPaths); err != nil {
					return err
				}
				export.Cluster, export.Directory, export.FirstIndex = cluster, arguments[0], app.SkipPrunedEntries(ctx, cluster, 0)
				counts, err := export.WriteCases(ctx)
				if err != nil {
					return err
				}
				if app.JSONOutput {
					return app.PrintJSON(map[string]any{"cases": counts})
				}
				for _, result := range slices.Sorted(maps.Keys(counts)) {
					app.PrintText("%d %s", counts[result], result)
				}
				if len(counts) == 0 {
					app.PrintText("found no escalation, resolution or label")
				}
				return nil
			})
		},
	}
	flags.AddFlags(command, time.Hour)
	command.Flags().TimeVar(&export.Since, "since", time.Time{}, []string{time.RFC3339, time.DateOnly}, "only what was escalated, resolved or labelled from this `TIME` or date on")
	command.Flags().StringArrayVar(&policyPaths, "policy", nil, "also take the changes that the candidate policy in this `FILE` covers; repeatable")
	return command
}
