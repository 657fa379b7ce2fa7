package readcmd

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/internal/operator/judgereport"
	"github.com/pilgrim-cloud/declog/internal/operator/ui"
)

func NewUICommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	options := ui.Options{Report: new(judgereport.NewDefaultOptions())}
	var firstIndex uint64
	command := &cobra.Command{
		Use:   "ui --config C",
		Short: "Serve a local web page with the log, search, escalations, health, calibration and the report",
		Long: `Serve a read-only page on 127.0.0.1 until interrupted, and print its address. The address contains a token, with which
any program on this machine can read the log and its evidence as the configured client.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Report.Validate(); err != nil {
				return console.NewUsageError("%v", err)
			}
			options.Report.SampleSecrets = collection.GetSecretDirectory(flags.ConfigPath)
			cluster, err := flags.OpenClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			if options.Timeout = flags.Timeout; command.Flags().Changed("from") {
				options.FirstIndex = &firstIndex
			}
			if options.ConfigPath, err = filepath.Abs(flags.ConfigPath); err != nil {
				return err
			}
			if err := ui.CheckReaderRole(command.Context(), cluster); err != nil {
				return err
			}
			server, err := ui.Listen(cluster, options)
			if err != nil {
				return err
			}
			app.PrintText("%s", server.GetURL())
			if app.JSONOutput {
				if err := app.PrintJSON(map[string]string{"url": server.GetURL()}); err != nil {
					return err
				}
			}
			return server.Serve(command.Context())
		},
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	command.Flags().Uint16Var(&options.Port, "port", 0, "`PORT` on 127.0.0.1 (default a free one)")
	command.Flags().Uint64Var(&firstIndex, "from", 0, "follow the log from index `N` (default 100 entries before its end)")
	addReportFlags(command.Flags(), options.Report)
	return command
}
