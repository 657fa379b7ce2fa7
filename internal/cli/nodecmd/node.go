package nodecmd

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/node"
)

// NodeRunner runs a validator until ctx ends.
type NodeRunner func(ctx context.Context, config node.Config, fileSystem vfs.FS, logger *slog.Logger) error

func NewNodeCommand(app *console.Application, runNode NodeRunner) *cobra.Command {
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
			config, err := readNodeConfig(configPath, dataDirectory)
			if err != nil {
				return err
			}
			config.IsReadOnly = isReadOnly
			runloop.UseCores(coreCount)
			config.OwnsProcess, config.CountDroppedLogRecords = true, app.CountDroppedLogRecords
			return runNode(command.Context(), config, vfs.Default, app.NewServiceLogger(logLevel))
		},
	}
	addNodeConfigFlags(command, &configPath, &dataDirectory)
	flags := command.Flags()
	flags.BoolVar(&isReadOnly, "read-only", false, "sign nothing, and serve the history of a restored backup")
	flags.IntVar(&coreCount, "cores", 0, "number of cores to use (default all)")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "minimum `level` of log records: debug, info, warn or error")
	return command
}

func addNodeConfigFlags(command *cobra.Command, configPath, dataDirectory *string) {
	command.Flags().StringVar(configPath, "config", "", "the validator's node.toml")
	command.Flags().StringVar(dataDirectory, "data-dir", "", "use this data directory instead of the configured one")
	cobra.CheckErr(command.MarkFlagRequired("config"))
}

func readNodeConfig(configPath, dataDirectory string) (node.Config, error) {
	config, err := node.ReadConfig(configPath)
	config.DataDirectory = cmp.Or(dataDirectory, config.DataDirectory)
	return config, err
}
