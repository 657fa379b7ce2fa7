package labcmd

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/evaluation"
)

// maxEvaluationCount bounds the memory of an evaluation.
const maxEvaluationCount = 100_000_000

func NewEvaluateCommand(app *console.Application) *cobra.Command {
	options := evaluation.Options{OnProgress: func(step string) { fmt.Fprintln(app.Stderr, step) }}
	command := &cobra.Command{
		Use:   "evaluate",
		Short: "Compare the commit rule with plain voting, under errors, attacks and drift",
		Long: `Calibrate simulated judges, and count the harmful and valid commits of each rule on new cases: offline, and on
a temporary cluster. The output is Markdown. The defaults take several minutes on 32 cores.`,
		Example: "  declog evaluate --validators 16 --harmful 10000 --live 0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := console.CheckValidatorCount("--validators", options.ValidatorCount); err != nil {
				return err
			}
			if options.HarmfulCount < 10 || options.DriftTrialCount < 1 || options.LiveCount < 0 || max(options.HarmfulCount, options.DriftTrialCount) > maxEvaluationCount {
				return console.NewUsageError("--harmful is %d, --drift-trials is %d and --live is %d, expected at least 10, 1 and 0, and at most %d",
					options.HarmfulCount, options.DriftTrialCount, options.LiveCount, maxEvaluationCount)
			}
			if !(options.LiveRate >= 1) {
				return console.NewUsageError("--rate is %v, expected at least 1", options.LiveRate)
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			report, err := evaluation.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if app.JSONOutput {
				return app.PrintJSON(report)
			}
			_, err = fmt.Fprint(app.Stdout, report.FormatMarkdown())
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.ValidatorCount, "validators", 64, "number of validators")
	flags.IntVar(&options.HarmfulCount, "harmful", 1_000_000, "harmful cases per offline scenario; valid cases and special attacks get a tenth")
	flags.IntVar(&options.DriftTrialCount, "drift-trials", 30, "offline runs of each drift")
	flags.IntVar(&options.LiveCount, "live", 500, "harmful, and valid, proposals per scenario on a cluster; 0 starts none")
	flags.Float64Var(&options.LiveRate, "rate", 200, "proposals per second on the cluster")
	return command
}
