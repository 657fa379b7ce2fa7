package labcmd

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
)

func NewDevCommand(app *console.Application) *cobra.Command {
	var options devnet.Options
	var selection scenarioFlags
	var scenarioDuration time.Duration
	command := &cobra.Command{
		Use:   "dev --dir DIRECTORY",
		Short: "Run a local cluster with simulated judges until SIGTERM",
		Long: "Generate keys, calibrate the simulated judges, start one process for each validator on loopback and print \"ready\".\n" +
			"A directory that holds a cluster is reused with its keys, ports and log.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := console.CheckValidatorCount("--validators", options.ValidatorCount); err != nil {
				return err
			}
			if options.Scenario, err = selection.loadScenario(); err != nil {
				return &console.ExitError{Code: console.ExitUsage, Err: err}
			}
			deployment, err := openDeployment(app, command, options)
			if err == nil {
				err = runDevCluster(command.Context(), app, deployment, options.Scenario, scenarioDuration)
			}
			if command.Context().Err() != nil && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	flags := command.Flags()
	addDeploymentFlags(flags, &options, &selection)
	flags.IntVar(&options.ValidatorCount, "validators", getDefaultValidatorCount(), "number of validators")
	flags.IntVar(&options.BasePort, "base-port", 0, "first of two consecutive ports for each validator (default free ports)")
	flags.DurationVar(&scenarioDuration, "scenario-duration", time.Minute, "time over which the scenario's steps are applied")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

// openDeployment creates the deployment, or reuses an existing one if it agrees with the flags that were given.
func openDeployment(app *console.Application, command *cobra.Command, options devnet.Options) (*devnet.Deployment, error) {
	deployment, err := devnet.Load(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		app.PrintText("calibrating the simulated judges of %d validators", options.ValidatorCount)
		return devnet.Create(command.Context(), options)
	}
	if err != nil {
		return nil, err
	}
	if existing := len(deployment.Log.Validators); command.Flags().Changed("validators") && existing != options.ValidatorCount {
		return nil, console.NewUsageError("--validators is %d, but %s holds a cluster of %d", options.ValidatorCount, options.Directory, existing)
	}
	if command.Flags().Changed("scenario") || command.Flags().Changed("no-panels") || command.Flags().Changed("zones") {
		if err := deployment.CheckShape(options.Scenario); err != nil {
			return nil, &console.ExitError{Code: console.ExitUsage, Err: err}
		}
	}
	for _, name := range options.ExtraDomains {
		if deployment.Log.FindDomain(name) == nil {
			return nil, console.NewUsageError("--extra-domains has %q, but the cluster in %s was created without it", name, options.Directory)
		}
	}
	if err := deployment.FormatValidators(); err != nil {
		return nil, err
	}
	app.PrintText("reusing the keys, ports, judges and log in %s", deployment.Directory)
	return deployment, deployment.RefreshExamples()
}

func runDevCluster(ctx context.Context, app *console.Application, deployment *devnet.Deployment, s *scenario.Scenario, duration time.Duration) (err error) {
	cluster, err := startCluster(ctx, deployment)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	upgraded, err := cluster.UpgradeLog(ctx)
	if err != nil {
		return err
	} else if upgraded != nil {
		app.PrintText("upgraded the log to protocol version %d in entry %d", upgraded.GetProtocolVersion(), upgraded.Version.GetEntryIndex())
	}
	profiles := app.ReportProfiles(cmp.Or(upgraded, deployment.Log))

	app.PrintText("try: declog submit %s --config %s", deployment.GetExamplePath("commit"), deployment.GetClientConfigPath())
	app.PrintText("ready")
	if app.JSONOutput {
		if err := app.PrintJSON(map[string]any{
			"status": "ready", "validators": len(deployment.Log.Validators), "domains": profiles,
			"genesis": deployment.GetGenesisPath(), "client_config": deployment.GetClientConfigPath(),
		}); err != nil {
			return err
		}
	}
	target := scenario.Target{Log: deployment.Log, Client: cluster.Client, Processes: cluster}
	target.EndEpoch = func(ctx context.Context) error {
		return devnet.EndEpoch(ctx, cluster.Client, deployment.GetClientConfigPath())
	}
	if err := s.Run(ctx, target, duration, app.NewLogger(slog.LevelInfo)); err != nil {
		return err
	}
	return cluster.StartJoiningNodes(ctx)
}
