package labcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/bench"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
)

type benchFlags struct {
	validatorCount, clientCount      int
	configPath, shapeName, tracePath string
	recordPath, profilePrefix        string
	mergedPaths, externalFaults      []string
	window                           bench.Window
	selection                        scenarioFlags
	generators                       generatorFlags
	rowNames                         []string
	rows                             []bench.Row
	options                          bench.Options
}

func NewBenchCommand(app *console.Application) *cobra.Command {
	var flags benchFlags
	command := &cobra.Command{
		Use:   "bench (--validators N | --config C) (--rate R --duration D | --trace FILE)",
		Short: "Measure latency, safety and cost under open-loop load",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.resolve(); err != nil {
				return console.NewUsageError("%v", err)
			}
			flags.applyScenarioDefaults(command.Flags().Changed)
			if len(flags.rows) > 0 && !command.Flags().Changed("duration") {
				flags.options.Duration = 0
			}
			reports, err := collectReports(command.Context(), app, &flags)
			return errors.Join(printBenchReports(app, reports), err)
		},
	}
	set := command.Flags()
	set.IntVar(&flags.validatorCount, "validators", 0, "start a temporary cluster of this size")
	set.StringVar(&flags.configPath, "config", "", "client.toml of a running cluster from dev or init")
	set.Float64Var(&flags.options.Rate, "rate", 100, "proposals per second")
	set.DurationVar(&flags.options.Duration, "duration", 10*time.Second, "length of the load")
	set.StringVar(&flags.shapeName, "workload", "typical", "typical, incompressible or small")
	set.StringVar(&flags.tracePath, "trace", "", "replay this JSON Lines file instead of generating load")
	flags.selection.addFlags(set)
	set.Uint64Var(&flags.options.Seed, "seed", 0, "seed of the generated proposals (default: random)")
	set.IntVar(&flags.clientCount, "clients", devnet.DefaultLoadClientCount, "proposing clients of a temporary cluster")
	set.IntVar(&flags.options.FollowerCount, "followers", 0, "clients that follow and verify the log, in all generators together")
	set.IntVar(&flags.options.ReaderCount, "readers", 0, "clients that each fetch one random receipt per second, in all generators together")
	set.BoolVar(&flags.options.HasGates, "gates", false, "claim each commit as 'declog gate' does, and 1% of them twice, which must be blocked")
	set.DurationVar(&flags.options.Timeout, "timeout", console.DefaultDecisionTimeout, "time after which a proposal counts as undecided")
	set.DurationVar(&flags.options.ProgressInterval, "progress", 5*time.Second, "interval between progress lines")
	flags.generators.addFlags(set)
	set.BoolVar(&flags.options.HasController, "controller", false, "generator 0 sends no load, so that it applies each step on time")
	set.IntVar(&flags.options.ReadingGeneratorCount, "reading-generators", 0,
		"the last `N` generators run all followers and readers, and send no proposals")
	set.BoolVar(&flags.options.SplitsBusyClients, "split-busy-clients", false,
		"run the busiest clients in all generators, so that all generators have the same rate")
	set.StringVar(&flags.recordPath, "record", "", "write every result to `FILE`, for --merge")
	set.StringVar(&flags.profilePrefix, "pprof", "", "write the load generator's profiles to `PREFIX`.cpu and PREFIX.allocs")
	set.StringSliceVar(&flags.mergedPaths, "merge", nil, "send nothing, and report on these `FILES` of --record")
	set.StringSliceVar(&flags.externalFaults, "faults", nil,
		"with --merge, the faults that no step applied, as `NAME=START[-END]`, "+
			"where END is the return of a lost quorum; times are offsets such as 90s, or Unix times")
	set.DurationVar(&flags.window.From, "from", 0, "report only on the proposals from this time of the run")
	set.DurationVar(&flags.window.To, "to", 0, "report only on the proposals before this time of the run")
	set.StringSliceVar(&flags.rowNames, "table", nil, "run these `ROWS` of the fault table, or all, and compare them with their targets")
	set.Float64Var(&flags.options.Capacity, "capacity", 0, "proposals per second that the validators can decide, for scenarios with a flood (default: --rate)")
	for _, name := range []string{"scenario", "no-panels", "trace", "merge"} {
		command.MarkFlagsMutuallyExclusive("table", name)
	}
	command.MarkFlagsOneRequired("validators", "config", "merge")
	command.MarkFlagsMutuallyExclusive("validators", "config", "merge")
	command.MarkFlagsMutuallyExclusive("zones", "config", "merge")
	command.MarkFlagsMutuallyExclusive("workload", "trace")
	return command
}

func (f *benchFlags) resolve() (err error) {
	if err := f.generators.checkValues(f.options.Seed); err != nil {
		return err
	}
	f.options.GeneratorIndex, f.options.GeneratorCount, f.options.StartTime = f.generators.index, f.generators.count, f.generators.startTime
	const maxRate = 1e6
	senderCount := max(f.options.GeneratorCount, 1)
	if f.options.HasController {
		senderCount--
	}
	switch {
	case !(f.options.Rate > 0 && f.options.Rate <= maxRate):
		return fmt.Errorf("--rate is %v, expected more than 0 and at most %.0f", f.options.Rate, maxRate)
	case !(f.options.Capacity >= 0 && f.options.Capacity <= maxRate):
		return fmt.Errorf("--capacity is %v, expected 0 to %.0f", f.options.Capacity, maxRate)
	case f.options.Duration <= 0 || f.options.Timeout <= 0 || f.options.ProgressInterval <= 0 || f.clientCount <= 0:
		return errors.New("--duration, --timeout, --progress and --clients must be positive")
	case f.tracePath == "" && f.options.Rate*f.options.Duration.Seconds() < 1:
		return fmt.Errorf("--rate %v for --duration %v sends no proposal", f.options.Rate, f.options.Duration)
	case f.options.HasController && f.options.GeneratorCount < 2:
		return errors.New("--controller needs at least 2 --generators")
	case f.options.ReadingGeneratorCount < 0 || f.options.ReadingGeneratorCount >= senderCount:
		return fmt.Errorf("--reading-generators is %d, expected 0 to %d",
			f.options.ReadingGeneratorCount, senderCount-1)
	case len(f.externalFaults) > 0 && len(f.mergedPaths) == 0:
		return errors.New("--faults needs --merge")
	case f.window.From < 0 || f.window.To != 0 && f.window.To <= f.window.From:
		return fmt.Errorf("--from is %v and --to is %v, expected an ascending range", f.window.From, f.window.To)
	}
	if f.rows, err = bench.SelectRows(f.rowNames); err != nil {
		return err
	}
	if f.configPath == "" && len(f.mergedPaths) == 0 {
		if err := console.CheckValidatorCount("--validators", f.validatorCount); err != nil {
			return err
		}
	}
	if f.options.Seed == 0 {
		f.options.Seed = rand.Uint64()
	}
	if f.options.Shape, err = workload.ParseShape(f.shapeName); err != nil {
		return err
	}
	f.options.Scenario, err = f.selection.loadScenario()
	return err
}

// applyScenarioDefaults takes the gates, followers and readers from the scenario, unless their flags are set.
func (f *benchFlags) applyScenarioDefaults(isSet func(flagName string) bool) {
	mix := f.options.Scenario.Load
	if !isSet("gates") {
		f.options.HasGates = mix.HasGates
	}
	if !isSet("followers") {
		f.options.FollowerCount = mix.FollowerCount
	}
	if !isSet("readers") {
		f.options.ReaderCount = mix.ReaderCount
	}
}

// collectReports reads the files of --merge, or else runs the load. After an error it returns the reports of the completed rows.
func collectReports(ctx context.Context, app *console.Application, flags *benchFlags) (reports []*bench.Report, err error) {
	if len(flags.mergedPaths) > 0 {
		return bench.MergeRecords(flags.mergedPaths, flags.window, flags.externalFaults...)
	}
	var records []*bench.Record
	runOnce := func(ctx context.Context, options bench.Options) error {
		options.Scenario.Cluster.ZoneCount = cmp.Or(flags.selection.zoneCount, options.Scenario.Cluster.ZoneCount)
		record, err := runBench(ctx, app, flags, options)
		if err != nil {
			return err
		}
		if reports = append(reports, bench.BuildReport([]*bench.Record{record}, flags.window)); flags.recordPath == "" {
			return nil
		}
		records = append(records, record)
		return bench.WriteRecords(flags.recordPath, records)
	}
	if len(flags.rows) > 0 {
		err = bench.RunTable(ctx, flags.rows, flags.options, runOnce)
	} else {
		err = runOnce(ctx, flags.options)
	}
	return reports, err
}

func runBench(ctx context.Context, app *console.Application, flags *benchFlags, options bench.Options) (*bench.Record, error) {
	console.ReduceGarbageCollection()
	options.Logger = slog.New(slog.NewTextHandler(app.Stderr, nil))
	options.OnProgress = func(progress bench.Progress) { printBenchProgress(app, progress) }
	configPath := flags.configPath
	if configPath == "" {
		directory, err := os.MkdirTemp("", "declog-bench-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(directory)
		deployment, err := devnet.Create(ctx, devnet.Options{
			Directory: directory, ValidatorCount: flags.validatorCount, LoadClientCount: flags.clientCount, Scenario: options.Scenario,
		})
		if err != nil {
			return nil, err
		}
		app.ReportProfiles(deployment.Log)
		cluster, err := startCluster(ctx, deployment)
		if err != nil {
			return nil, err
		}
		defer cluster.Stop() //nolint:errcheck // The report stands even if a validator exits with an error afterwards.
		options.Processes, configPath = cluster, deployment.GetClientConfigPath()
	}
	config, err := client.ReadConfig(configPath)
	if err != nil {
		return nil, err
	}
	if options.Client, err = client.Open(config); err != nil {
		return nil, err
	}
	defer options.Client.Close()
	log := options.Client.GetLog()
	if flags.configPath != "" { // Its operators may have replaced the policies of genesis.
		if log, err = fetchBenchConfiguration(ctx, app, options.Client, options.Timeout); err != nil {
			return nil, err
		}
	}
	options.EndEpoch = func(ctx context.Context) error { return devnet.EndEpoch(ctx, options.Client, configPath) }
	if options.Keys, err = devnet.ReadLoadKeys(configPath, log); err != nil {
		return nil, err
	}
	if flags.tracePath == "" {
		options.FitToCapacity(log)
		options.Arrivals, err = bench.GenerateArrivals(options.Load, log, options.Keys)
	} else {
		var arrivals []bench.Arrival
		if arrivals, err = bench.ReadTrace(flags.tracePath, log, options.Keys); err == nil {
			options.Arrivals, options.Duration = slices.Values(arrivals), arrivals[len(arrivals)-1].Offset
		}
	}
	if err != nil {
		return nil, err
	}
	stopProfiles, err := startProfiles(flags.profilePrefix)
	if err != nil {
		return nil, err
	}
	record, err := bench.Run(ctx, options)
	return record, errors.Join(err, stopProfiles())
}

// fetchBenchConfiguration falls back to the client's configuration, because a cluster that is unavailable at the start can be measured too.
func fetchBenchConfiguration(ctx context.Context, app *console.Application, cluster *client.Client, timeout time.Duration) (*genesis.Log, error) {
	const maxTimeout = 10 * time.Second
	log, err := (&console.ClusterFlags{Timeout: min(timeout, maxTimeout)}).FetchConfiguration(ctx, cluster)
	if err == nil || ctx.Err() != nil {
		return log, err
	}
	return cluster.GetLog(), app.PrintNote(fmt.Sprintf("proposals may name replaced policies, because reading the configuration failed: %v", err))
}
