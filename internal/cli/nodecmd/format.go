package nodecmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/verify"
)

func NewFormatCommand(app *console.Application) *cobra.Command {
	var configPath, dataDirectory, receiptPath string
	var isFromData bool
	command := &cobra.Command{
		Use:   "format --config NODE.toml [--from-data --receipt FILE]",
		Short: "Create the safety file of a stopped validator",
		Long: `The safety file holds a validator's votes, outside its data directory. Run this command as the validator's user.

Without --from-data, you state that the key has never signed in this log. A key from init or keygen on this host needs no formatting.
With --from-data, you state that the data directory is the validator's latest, and that no receipt is later than FILE.
An intact safety file is kept, and data that lacks one of its blocks is refused.

A wrong statement on a third of the validators can fork the log. Never format a reinstalled host: it recovers from its peers.
docs/operations/backup.md has the procedures.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if receiptPath != "" && !isFromData {
				return console.NewUsageError("--receipt needs --from-data")
			}
			config, err := readNodeConfig(configPath, dataDirectory)
			if err != nil {
				return err
			}
			path, err := formatSafetyFile(config, isFromData, receiptPath)
			if err != nil {
				return err
			}
			if app.JSONOutput {
				return app.PrintJSON(map[string]string{"safety_file": path})
			}
			app.PrintText("created %s", console.EscapeText(path))
			return nil
		},
	}
	addNodeConfigFlags(command, &configPath, &dataDirectory)
	command.Flags().BoolVar(&isFromData, "from-data", false, "copy the voting state from the data directory")
	command.Flags().StringVar(&receiptPath, "receipt", "", "the log's latest certificate `FILE`, which the data must contain; required unless the log has no entry")
	return command
}

func formatSafetyFile(config node.Config, isFromData bool, receiptPath string) (path string, err error) {
	switch {
	case !isFromData:
		return node.Format(config)
	case receiptPath == "":
		return node.FormatFromData(config, nil)
	}
	receipt, err := verify.ReadCertificateFile(receiptPath)
	if err != nil {
		return "", fmt.Errorf("--receipt: %w", err)
	}
	return node.FormatFromData(config, receipt)
}
