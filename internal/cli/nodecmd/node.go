package nodecmd

import (
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/server/node"
)

func NewNodeCommand(app *console.Application) *cobra.Command {
	var configPath, dataDirectory string
	var coreCount int
	var isReadOnly bool
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "node --config NODE.toml",
		Short: "Run one validator until SIGTERM",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if coreCount < 0 {
				return console.NewUsageError("--cores is %d, expected 0 or more", coreCount)
			}
			config, err := node.ReadConfig(configPath)
			if err != nil {
				return err
			}
			if dataDirectory != "" {
				config.DataDirectory = dataDirectory
			}
			config.IsReadOnly = isReadOnly
			runtime.GOMAXPROCS(coreCount)
			config.OwnsProcess = true
			return simnode.Run(command.Context(), config, vfs.Default, app.NewLogger(logLevel))
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the validator's node.toml")
	flags.StringVar(&dataDirectory, "data-dir", "", "use this data directory instead of the configured one")
	flags.BoolVar(&isReadOnly, "read-only", false, "sign nothing, and serve the history of a restored backup")
	flags.IntVar(&coreCount, "cores", 0, "number of cores to use (default all)")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "minimum `level` of log records: debug, info, warn or error")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
