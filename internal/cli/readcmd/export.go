package readcmd

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/export"
)

func NewExportCommand(app *console.Application) *cobra.Command {
	var reader LogCommand
	var exporter export.Exporter
	command := &cobra.Command{
		Use:   "export DIRECTORY --config C [--follow]",
		Short: "Write verified decisions, votes and evidence digests as Parquet files",
		Long: `Add the entries that DIRECTORY lacks, so a second run resumes the first. Exports with disjoint ranges can share DIRECTORY.
Query the files with DuckDB or another engine, and pass DIRECTORY to 'redact --export' and 'recount --export'.`,
		Example: `  declog export history --config D/client.toml
  duckdb -c "SELECT outcome, count(*) FROM 'history/entries-*/decisions.parquet' GROUP BY ALL"`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if exporter.Parallelism < 1 || exporter.Parallelism > maxAuditParallelism {
				return console.NewUsageError("--parallel is %d, expected 1 to %d", exporter.Parallelism, maxAuditParallelism)
			} else if exporter.PartInterval <= 0 {
				return console.NewUsageError("--interval is %s, expected a positive duration", exporter.PartInterval)
			}
			cluster, err := reader.Cluster.OpenClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			reader.SelectFirstIndex(command, app, cluster)
			exporter.Cluster, exporter.Directory, exporter.Range = cluster, arguments[0], reader.getRange()
			exporter.RequiresContinuity = !command.Flags().Changed("from")
			var entryCount, total uint64
			if !reader.follow {
				exporter.RequiresFirstEntry = command.Flags().Changed("from") && reader.FirstIndex > 0
				total = min(estimateLogSize(command.Context(), cluster, reader.FirstIndex), exporter.Range.GetEndIndex()) - reader.FirstIndex
			}
			bar := app.NewProgressBar("entries")
			exporter.ReportEntry = func(index uint64) {
				entryCount++
				bar.ShowCount(index+1-reader.FirstIndex, total)
			}
			err = exporter.Run(command.Context())
			if bar.Clear(); err != nil {
				return err
			} else if app.JSONOutput {
				return app.PrintJSON(map[string]any{"directory": exporter.Directory, "exported": entryCount})
			}
			app.PrintText("exported %d entries to %s", entryCount, console.EscapeText(exporter.Directory))
			return nil
		},
	}
	reader.addFlags(command)
	flags := command.Flags()
	flags.BoolVar(&reader.follow, "follow", false, "wait for new entries until interrupted")
	flags.DurationVar(&exporter.PartInterval, "interval", 5*time.Minute, "publish new files after this time")
	flags.IntVar(&exporter.Parallelism, "parallel", 32, "`NUMBER` of manifests in flight; a batch of entries counts as 4")
	return command
}
