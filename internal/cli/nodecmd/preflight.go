package nodecmd

import (
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/conformance"
	"github.com/pilgrim-cloud/declog/internal/operator/preflight"
	"github.com/pilgrim-cloud/declog/internal/server/node"
)

func NewPreflightCommand(app *console.Application, buildCases func() (conformance.Cases, error)) *cobra.Command {
	var configPath, judgeVersion string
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
			cases, err := buildCases()
			if err != nil {
				return err
			}
			results := preflight.RunChecks(command.Context(), config, peerTimeout, judgeVersion, cases)
			for _, result := range results {
				app.PrintText("%-8s %-18s %s", result.Status, result.Name, console.EscapeText(result.Detail))
			}
			if app.JSONOutput {
				if err := app.PrintJSON(map[string]any{"checks": results}); err != nil {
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
	command.Flags().StringVar(&judgeVersion, "judge-version", "", "the `VERSION` in force, if governance has switched the lineage since the epoch began")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
