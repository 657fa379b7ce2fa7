package governcmd

import (
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/internal/operator/conformance"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/keystore"
	"github.com/pilgrim-cloud/declog/signing"
)

func NewJudgeCommand(
	app *console.Application, buildCases func() (conformance.Cases, error), newGenerator collection.GeneratorFactory,
) *cobra.Command {
	return console.NewParentCommand("judge", "Test an agent, or collect cases and the judges' votes for calibration", "",
		newJudgeCheckCommand(app, buildCases), newJudgeCasesCommand(app), newJudgeCollectCommand(app, newGenerator))
}

func newJudgeCheckCommand(app *console.Application, buildCases func() (conformance.Cases, error)) *cobra.Command {
	var version, agentKey, keyPath string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "check ADDRESS --judge-version VERSION",
		Short: "Test whether an agent conforms to JudgeService",
		Long: "Send generated cases to the agent at ADDRESS, and check its responses as a validator would.\n" +
			"ADDRESS is unix:PATH or host:port for gRPC, and http+unix:PATH or http://IP:PORT for JSON.\n" +
			"The exit code is 1 if a check fails. An unexpected verdict is only a warning.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var key signing.PrivateKey
			if keyPath != "" {
				if key, err = keystore.LoadPrivateKey(command.Context(), keyPath); err != nil {
					return err
				}
			}
			agent, err := remote.NewClient(arguments[0], agentKey, key)
			if err != nil {
				return &console.ExitError{Code: console.ExitUsage, Err: err}
			}
			defer agent.Close()
			cases, err := buildCases()
			if err != nil {
				return err
			}
			results, err := conformance.RunChecks(command.Context(), agent, version, timeout, cases)
			if err != nil {
				return err
			}
			return printConformance(app, results)
		},
	}
	flags := command.Flags()
	flags.StringVar(&version, "judge-version", "", "the `VERSION` that the agent must report")
	flags.StringVar(&agentKey, "public-key", "", "the agent's public `KEY` in base64; turns on mutual TLS")
	flags.StringVar(&keyPath, "key-file", "", "the private key that the agent accepts, such as its validator's")
	flags.DurationVar(&timeout, "timeout", time.Duration(genesis.NewDefaultParameters().GetJudgeTimeoutMs())*time.Millisecond, "time limit of each call")
	command.MarkFlagsRequiredTogether("public-key", "key-file")
	cobra.CheckErr(command.MarkFlagRequired("judge-version"))
	return command
}

func printConformance(app *console.Application, results []conformance.Result) error {
	var failure error
	if slices.ContainsFunc(results, func(result conformance.Result) bool { return result.Status == conformance.StatusFail }) {
		failure = errors.New("the agent does not conform")
	}
	if app.JSONOutput {
		return errors.Join(app.PrintJSON(map[string]any{"conforms": failure == nil, "checks": results}), failure)
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%s\t%d ms\t%s\n", result.Status, result.Name, result.ElapsedMs, console.EscapeText(result.Detail))
	}
	return errors.Join(table.Flush(), failure)
}
