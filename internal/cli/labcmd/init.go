package labcmd

import (
	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
)

func NewInitCommand(app *console.Application) *cobra.Command {
	var options devnet.Options
	var selection scenarioFlags
	var judgesPath string
	command := &cobra.Command{
		Use:   "init --dir DIRECTORY --hosts HOST,HOST,...",
		Short: "Write keys and configuration for validators on separate machines",
		Long: "Generate keys, calibrate the simulated judges, and write DIRECTORY/nodes/NAME for each validator and DIRECTORY/client.\n" +
			"Copy each validator's directory to its host. There, run \"declog format --config node.toml\" once, and then \"declog node --config node.toml\".\n" +
			"With --judges, the validators use agents. That log is no simulation, and escalates everything until it is calibrated.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := console.CheckValidatorCount("--hosts", len(options.Hosts)); err != nil {
				return err
			}
			if options.Scenario, err = selection.loadScenario(); err != nil {
				return &console.ExitError{Code: console.ExitUsage, Err: err}
			}
			if judgesPath == "" && len(options.ObservedDomains) > 0 {
				return console.NewUsageError("--observe requires --judges")
			}
			if judgesPath != "" {
				if options.Judges, err = devnet.ReadJudges(judgesPath); err != nil {
					return err
				}
				byzantineCount, err := console.SelectByzantineCount(command.Flags(), len(options.Hosts))
				if err != nil {
					return err
				}
				options.ByzantineCount, options.LoadClientCount = &byzantineCount, 0
			} else if command.Flags().Changed("byzantine") {
				return console.NewUsageError("--byzantine requires --judges")
			}
			deployment, err := devnet.Create(command.Context(), options)
			if err != nil {
				return err
			}
			profiles := app.ReportProfiles(deployment.Log)
			var nodes []map[string]string
			for index, host := range options.Hosts {
				directory := deployment.GetNodeDirectory(index)
				nodes = append(nodes, map[string]string{"name": deployment.Log.Validators[index].GetName(), "host": host, "directory": directory})
				app.PrintText("copy %s to %s", directory, host)
			}
			app.PrintText("run 'declog format --config node.toml' on each host, once, before the first start")
			app.PrintText("clients use %s", deployment.GetClientConfigPath())
			if !app.JSONOutput {
				return nil
			}
			return app.PrintJSON(map[string]any{
				"nodes": nodes, "domains": profiles, "genesis": deployment.GetGenesisPath(), "client_config": deployment.GetClientConfigPath(),
			})
		},
	}
	flags := command.Flags()
	addDeploymentFlags(flags, &options, &selection)
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "host name or IP address of each validator; a repeated host gets the next ports")
	flags.IntVar(&options.BasePort, "base-port", 7400, "peer port on each host; the API port is the next one")
	flags.StringVar(&judgesPath, "judges", "", "TOML `FILE` with the lineage and agent of each validator, in the order of --hosts")
	flags.StringSliceVar(&options.ObservedDomains, "observe", nil, "with --judges, "+console.ObserveUsage)
	flags.Uint32("byzantine", 0, "with --judges, "+console.ByzantineUsage)
	command.MarkFlagsMutuallyExclusive("judges", "scenario")
	command.MarkFlagsMutuallyExclusive("judges", "load-clients")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	cobra.CheckErr(command.MarkFlagRequired("hosts"))
	return command
}
