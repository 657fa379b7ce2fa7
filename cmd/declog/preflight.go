package main

import (
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/operator/preflight"
	"github.com/pilgrim-cloud/declog/internal/server/node"
)

func newPreflightCommand(app *application) *cobra.Command {
	var configPath string
	var peerTimeout time.Duration
	command := &cobra.Command{
		Use:   "preflight --config NODE.toml",
		Short: "Check a host before its validator starts",
		Long: `Check the key against genesis, the disk, the judge, the ports, the peers and the clock. Run it as the validator's user,
while the validator is stopped. The exit code is 1 if a check fails; warnings do not change it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.ReadConfig(configPath)
			if err != nil {
				return err
			}
			results := preflight.RunChecks(command.Context(), config, peerTimeout)
			for _, result := range results {
				app.printText("%-8s %-18s %s", result.Status, result.Name, escapeText(result.Detail))
			}
			if app.jsonOutput {
				if err := app.printJSON(map[string]any{"checks": results}); err != nil {
					return err
				}
			}
			if slices.ContainsFunc(results, func(result preflight.Result) bool { return result.Status == preflight.StatusFail }) {
				return errors.New("a check failed")
			}
			return command.Context().Err()
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the validator's node.toml")
	command.Flags().DurationVar(&peerTimeout, "wait", 0, "how long to wait for peers that run this check at the same time; each must then answer")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
