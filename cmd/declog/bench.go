package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/bench"
	"github.com/pilgrim-cloud/declog/internal/devnet"
	"github.com/pilgrim-cloud/declog/internal/workload"
)

type benchFlags struct {
	validatorCount, clientCount      int
	configPath, shapeName, tracePath string
	recordPath                       string
	mergedPaths                      []string
	window                           bench.Window
	selection                        scenarioFlags
	load                             bench.Load
	options                          bench.Options
}

func newBenchCommand(app *application) *cobra.Command {
	var flags benchFlags
	command := &cobra.Command{
		Use:   "bench (--validators N | --config C) (--rate R --duration D | --trace FILE)",
		Short: "Measure latency, safety and cost under open-loop load",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.resolve(); err != nil {
				return newUsageError("%v", err)
			}
			records, err := app.collectRecords(command.Context(), &flags)
			if err != nil {
				return err
			}
			return app.printBenchReport(bench.BuildReport(records, flags.window))
		},
	}
	set := command.Flags()
	set.IntVar(&flags.validatorCount, "validators", 0, "start a temporary cluster of this size")
	set.StringVar(&flags.configPath, "config", "", "client.toml of a running cluster from dev or init")
	set.Float64Var(&flags.load.Rate, "rate", 100, "proposals per second")
	set.DurationVar(&flags.load.Duration, "duration", 10*time.Second, "length of the load")
	set.StringVar(&flags.shapeName, "workload", "typical", "typical, incompressible or small")
	set.StringVar(&flags.tracePath, "trace", "", "replay this JSON Lines file instead of generating load")
	flags.selection.addFlags(set)
	set.Uint64Var(&flags.load.Seed, "seed", 0, "seed of the generated proposals (default: random)")
	set.IntVar(&flags.clientCount, "clients", devnet.DefaultLoadClientCount, "proposing clients of a temporary cluster")
	set.IntVar(&flags.options.FollowerCount, "followers", 0, "clients that follow and verify the log")
	set.IntVar(&flags.options.ReaderCount, "readers", 0, "clients that each fetch one random receipt per second")
	set.DurationVar(&flags.options.Timeout, "timeout", defaultDecisionTimeout, "time after which a proposal counts as undecided")
	set.DurationVar(&flags.options.ProgressInterval, "progress", 5*time.Second, "interval between progress lines")
	set.IntVar(&flags.load.GeneratorCount, "generators", 1, "`NUMBER` of processes that share the load; they need the same --seed and --start-at")
	set.IntVar(&flags.load.GeneratorIndex, "generator", 0, "`INDEX` of this process among them; 0 applies the scenario")
	set.TimeVar(&flags.options.StartTime, "start-at", time.Time{}, []string{time.RFC3339}, "start the load at this RFC 3339 `TIME`")
	set.StringVar(&flags.recordPath, "record", "", "write every result to `FILE`, for --merge")
	set.StringSliceVar(&flags.mergedPaths, "merge", nil, "send nothing, and report on these `FILES` of --record")
	set.DurationVar(&flags.window.From, "from", 0, "report only on the proposals from this time of the run")
	set.DurationVar(&flags.window.To, "to", 0, "report only on the proposals before this time of the run")
	command.MarkFlagsOneRequired("validators", "config", "merge")
	command.MarkFlagsMutuallyExclusive("validators", "config", "merge")
	command.MarkFlagsMutuallyExclusive("workload", "trace")
	return command
}

func (f *benchFlags) resolve() (err error) {
	const maxRate = 1e6
	switch {
	case !(f.load.Rate > 0 && f.load.Rate <= maxRate):
		return fmt.Errorf("--rate is %v, expected more than 0 and at most %.0f", f.load.Rate, maxRate)
	case f.load.Duration <= 0 || f.options.Timeout <= 0 || f.options.ProgressInterval <= 0 || f.clientCount <= 0:
		return errors.New("--duration, --timeout, --progress and --clients must be positive")
	case f.tracePath == "" && f.load.Rate*f.load.Duration.Seconds() < 1:
		return fmt.Errorf("--rate %v for --duration %v sends no proposal", f.load.Rate, f.load.Duration)
	case f.load.GeneratorIndex < 0 || f.load.GeneratorIndex >= f.load.GeneratorCount:
		return fmt.Errorf("--generator is %d, expected at least 0 and less than --generators, which is %d", f.load.GeneratorIndex, f.load.GeneratorCount)
	case f.load.GeneratorCount > 1 && (f.load.Seed == 0 || f.options.StartTime.IsZero() || f.configPath == "" || f.tracePath != ""):
		return errors.New("--generators needs --config, --seed and --start-at, and no --trace")
	case !f.options.StartTime.IsZero() && f.options.StartTime.Before(time.Now()):
		return fmt.Errorf("--start-at is %s, which has passed", f.options.StartTime.Format(time.RFC3339))
	case f.window.From < 0 || f.window.To != 0 && f.window.To <= f.window.From:
		return fmt.Errorf("--from is %v and --to is %v, expected an ascending range", f.window.From, f.window.To)
	}
	if f.options.IsSecondary = f.load.GeneratorIndex > 0; f.configPath == "" && len(f.mergedPaths) == 0 {
		if err := checkValidatorCount("--validators", f.validatorCount); err != nil {
			return err
		}
	}
	if f.load.Seed == 0 {
		f.load.Seed = rand.Uint64()
	}
	if f.load.Shape, err = workload.ParseShape(f.shapeName); err != nil {
		return err
	}
	f.load.Scenario, err = f.selection.loadScenario()
	return err
}

// collectRecords reads the files of --merge, or else runs the load.
func (app *application) collectRecords(ctx context.Context, flags *benchFlags) (records []*bench.Record, err error) {
	for _, path := range flags.mergedPaths {
		record, err := bench.ReadRecordFile(path)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	if len(records) > 0 {
		return records, nil
	}
	record, err := app.runBench(ctx, flags)
	if err == nil && flags.recordPath != "" {
		err = record.WriteFile(flags.recordPath)
	}
	return []*bench.Record{record}, err
}

func (app *application) runBench(ctx context.Context, flags *benchFlags) (*bench.Record, error) {
	reduceGarbageCollection()
	options := flags.options
	options.Scenario, options.Duration = flags.load.Scenario, flags.load.Duration
	options.Logger = slog.New(slog.NewTextHandler(app.stderr, nil))
	options.OnProgress = app.printBenchProgress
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
		app.reportProfiles(deployment.Log)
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
	if options.Keys, err = devnet.ReadLoadKeys(configPath, log); err != nil {
		return nil, err
	}
	if flags.tracePath == "" {
		options.Arrivals, err = bench.GenerateArrivals(flags.load, log, options.Keys)
	} else {
		var arrivals []bench.Arrival
		if arrivals, err = bench.ReadTrace(flags.tracePath, log, options.Keys); err == nil {
			options.Arrivals, options.Duration = slices.Values(arrivals), arrivals[len(arrivals)-1].Offset
		}
	}
	if err != nil {
		return nil, err
	}
	return bench.Run(ctx, options)
}

func (app *application) printBenchProgress(progress bench.Progress) {
	if app.jsonOutput {
		_ = app.printJSON(progress)
		return
	}
	fmt.Fprintf(app.stdout, "%4.0f s  %7d commits  p50 %7.1f ms  p99 %7.1f ms\n",
		progress.ElapsedSeconds, progress.Commits, progress.CommitP50Ms, progress.CommitP99Ms)
}

func (app *application) printBenchReport(report *bench.Report) error {
	if app.jsonOutput {
		return app.printJSON(report)
	}
	table := tabwriter.NewWriter(app.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nproposals\t%d: %d committed, %d refused, %d escalated, %d undecided\n",
		report.Submitted, report.Committed, report.Refused, report.Escalated, report.Undecided)
	fmt.Fprintf(table, "throughput\t%.0f decisions/s\n", report.DecidedPerSecond)
	fmt.Fprintf(table, "commit latency\tp50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, p99 without judge time %.1f ms\n",
		report.CommitP50Ms, report.CommitP99Ms, report.CommitP999Ms, report.OverheadP99Ms)
	fmt.Fprintf(table, "quiet clients\tp99 %.1f ms\ngenerator's own lag\tp99 %.1f ms\n", report.QuietP99Ms, report.GeneratorLagP99Ms)
	fmt.Fprintf(table, "valid committed\t%.2f%%\n", 100*report.ValidCommittedFraction)
	fmt.Fprintf(table, "harmful committed\t%d of %d (plain two-thirds counting: %d)\n",
		report.HarmfulCommitted, report.HarmfulSubmitted, report.PlainQuorumHarmful)
	fmt.Fprintf(table, "longest commit gap\t%.0f ms, %d leader changes\n", report.MaxCommitGapMs, report.LeaderChanges)
	if report.ResumeMs != nil {
		fmt.Fprintf(table, "first commit after the last step\t%.0f ms\n", *report.ResumeMs)
	}
	fmt.Fprintf(table, "errors\t%d verification failures, %d retries, %d overload errors\n",
		report.VerificationFailures, report.Retries, report.OverloadErrors)
	if report.FirstError != "" {
		fmt.Fprintf(table, "first error\t%s\n", escapeText(report.FirstError))
	}
	if report.FollowedEntries+report.RandomReads+report.ReadErrors > 0 {
		fmt.Fprintf(table, "reads\t%d entries followed, %d random reads at p99 %.1f ms, %d errors\n",
			report.FollowedEntries, report.RandomReads, report.ReadP99Ms, report.ReadErrors)
	}
	fmt.Fprintf(table, "cost per decision\t%.1f CPU-ms, %.0f KB sent, %.0f KB stored, %.1f judge calls\n",
		report.CPUMsPerDecision, report.NetworkBytesPerDecision/1000, report.StoredBytesPerDecision/1000, report.JudgeCallsPerDecision)
	fmt.Fprintf(table, "largest validator\t%d MiB resident\n", report.MaxRSSBytes>>20)
	fmt.Fprintf(table, "passes the gate\t%t\n", report.PassesGate)
	return table.Flush()
}
