package labcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type chaosFlags struct {
	validatorCount         int
	shapeName, historyPath string
	checkedPaths           []string
	isRecording            bool
	faults                 []string
	replacementPath        string
	selection              scenarioFlags
	generators             generatorFlags
	options                chaos.Options
}

func NewChaosCommand(app *console.Application) *cobra.Command {
	var flags chaosFlags
	command := &cobra.Command{
		Use:   "chaos (--validators N | --config C | --check HISTORY) [--rate R --duration D --seed S]",
		Short: "Check every promise while validators fail under load",
		Long: "Record what clients send and receive while validators fail, and check that history against every promise.\n" +
			"The exit code is 0 only if all held. A failed run keeps its history and the validators' logs.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			flags.isRecording = command.Flags().Changed("validators") || command.Flags().Changed("config")
			if !command.Flags().Changed("seed") {
				flags.options.Seed = uint64(rand.Uint32())
			}
			if err := flags.resolve(); err != nil {
				return console.NewUsageError("%v", err)
			}
			if !flags.isRecording {
				return checkHistories(app, flags.checkedPaths)
			}
			return runChaos(command.Context(), app, &flags)
		},
	}
	set := command.Flags()
	set.IntVar(&flags.validatorCount, "validators", 0, "start a temporary cluster of this size, and inject faults into it")
	set.StringVar(&flags.options.ConfigPath, "config", "", "client.toml of a running cluster from dev or init")
	set.StringArrayVar(&flags.checkedPaths, "check", nil, "check this saved `HISTORY` too; repeatable")
	set.StringVar(&flags.historyPath, "history", "", "write the history to this new `FILE`")
	set.Float64Var(&flags.options.Rate, "rate", 100, "proposals per second")
	set.DurationVar(&flags.options.Duration, "duration", time.Minute, "length of the load")
	set.Uint64Var(&flags.options.Seed, "seed", 0, "seed of the faults and proposals (default: random)")
	set.StringVar(&flags.shapeName, "workload", "typical", "typical, incompressible or small")
	set.DurationVar(&flags.options.Timeout, "timeout", console.DefaultDecisionTimeout, "time after which a client cancels a submission")
	set.IntVar(&flags.options.EvidenceSampleSize, "evidence-sample", 20_000, "largest number of committed entries whose evidence is retrieved")
	set.IntSliceVar(&flags.options.Byzantine, "byzantine", nil, "indexes of the validators to make Byzantine (default with --validators: the first f leaders)")
	set.StringSliceVar(&flags.options.Behaviors, "behaviors", nil, "what the Byzantine validators do (default: drawn anew every 5 s)")
	set.StringArrayVar(&flags.faults, "fault", nil, "inject `NAME@START[+LENGTH]` instead of seeded faults; repeatable")
	set.StringVar(&flags.replacementPath, "replacement", "", "with --config, the member `FILE` of the running node that the fault replace-validator adds")
	flags.selection.addFlags(set)
	flags.generators.addFlags(set)
	command.MarkFlagsMutuallyExclusive("generators", "check")
	command.MarkFlagsMutuallyExclusive("validators", "replacement")
	command.MarkFlagsMutuallyExclusive("config", "no-panels")
	command.MarkFlagsMutuallyExclusive("config", "zones")
	command.MarkFlagsOneRequired("validators", "config", "check")
	command.MarkFlagsMutuallyExclusive("validators", "config")
	command.MarkFlagsMutuallyExclusive("validators", "check")
	return command
}

func (f *chaosFlags) resolve() (err error) {
	if err := f.generators.checkValues(f.options.Seed); err != nil {
		return err
	}
	f.options.GeneratorIndex, f.options.GeneratorCount, f.options.StartTime = f.generators.index, f.generators.count, f.generators.startTime
	const minRate, maxRate = 1, 1e6
	switch options := f.options; {
	case options.GeneratorCount > 1 && f.historyPath == "":
		return errors.New("--generators needs --history, because only the histories of all generators can be checked")
	case !(options.Rate >= minRate && options.Rate <= maxRate):
		return fmt.Errorf("--rate is %v, expected %d to %.0f", options.Rate, minRate, maxRate)
	case options.Duration <= 0 || options.Timeout <= 0 || options.EvidenceSampleSize <= 0:
		return errors.New("--duration, --timeout and --evidence-sample must be positive")
	case f.isRecording && options.ConfigPath == "":
		if err := console.CheckValidatorCount("--validators", f.validatorCount); err != nil {
			return err
		}
	}
	if _, err := adversary.ParseBehaviors(f.options.Behaviors); err != nil {
		return err
	}
	for _, text := range f.faults {
		planned, err := chaos.ParsePlannedFault(text)
		if err != nil {
			return err
		}
		f.options.Plan = append(f.options.Plan, planned)
	}
	if f.replacementPath != "" {
		f.options.Replacement = &pb.Member{}
		if err := textfile.ReadMessage(f.replacementPath, f.options.Replacement); err != nil {
			return fmt.Errorf("--replacement: %w", err)
		}
	}
	f.options.Shape, err = workload.ParseShape(f.shapeName)
	return err
}

func runChaos(ctx context.Context, app *console.Application, flags *chaosFlags) error {
	directory, err := os.MkdirTemp("", "declog-chaos-")
	if err != nil {
		return err
	}
	if flags.historyPath == "" {
		flags.historyPath = filepath.Join(directory, "history.jsonl")
	}
	flags.options.Logger = app.NewLogger(slog.LevelInfo)
	flags.options.Logger.Info("starting", "seed", flags.options.Seed, "history", flags.historyPath)
	if err = recordHistory(ctx, app, flags, directory); err == nil && flags.options.GeneratorCount > 1 {
		flags.options.Logger.Info("nothing is checked yet; pass the history of each generator to --check")
	} else if err == nil {
		flags.options.Logger.Info("checking the history")
		err = checkHistories(app, append(flags.checkedPaths, flags.historyPath))
	}
	if kept, _ := os.ReadDir(directory); err != nil && ctx.Err() == nil && len(kept) > 0 {
		return fmt.Errorf("%w; the run's files are in %s", err, directory)
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func recordHistory(ctx context.Context, app *console.Application, flags *chaosFlags, directory string) error {
	options := flags.options
	shape, err := flags.selection.loadScenario()
	if err != nil {
		return &console.ExitError{Code: console.ExitUsage, Err: err}
	}
	options.JudgeTime = shape.Judge.GetLatencyQuantile(0.99)
	if options.ConfigPath != "" {
		return chaos.Record(ctx, options, flags.historyPath)
	}
	deployment, err := devnet.Create(ctx, devnet.Options{Directory: directory, ValidatorCount: flags.validatorCount, LoadClientCount: devnet.DefaultLoadClientCount, Scenario: shape})
	if err != nil {
		return err
	}
	app.ReportProfiles(deployment.Log)
	if options.Cluster, err = startCluster(ctx, deployment); err != nil {
		return err
	}
	options.ConfigPath = deployment.GetClientConfigPath()
	if options.Byzantine == nil {
		options.Byzantine = deployment.Log.Leaders[:deployment.Log.ByzantineCount]
	}
	return errors.Join(chaos.Record(ctx, options, flags.historyPath), options.Cluster.Stop())
}

func checkHistories(app *console.Application, paths []string) error {
	recorded, err := history.ReadFiles(func(path string) (io.ReadCloser, error) { return textfile.OpenFile(path, textfile.MaxHistoryBytes) }, paths...)
	if err != nil {
		return err
	}
	report, err := checker.Check(recorded)
	if err != nil {
		return err
	}
	if err := printChaosReport(app, report); err != nil || report.HasPassed {
		return err
	}
	return errors.New("a promise was violated")
}

func formatClockTime(timeMs int64) string { return time.UnixMilli(timeMs).Format(time.StampMilli) }

func printChaosReport(app *console.Application, report *checker.Report) error {
	if app.JSONOutput {
		return app.PrintJSON(report)
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	if len(report.Faults) > 0 {
		fmt.Fprintln(table, "\nfault\tlength\tlongest commit gap\tcommit after the heal\tleader changes")
	}
	for _, fault := range report.Faults {
		resumeTime := "none"
		if fault.ResumeMs >= 0 {
			resumeTime = fmt.Sprintf("%d ms", fault.ResumeMs)
		}
		fmt.Fprintf(table, "%s\t%d ms\t%d ms\t%s\t%d\n", console.EscapeText(fault.Name), fault.HealMs-fault.StartMs, fault.LongestGapMs, resumeTime, fault.LeaderChanges)
	}
	if len(report.Faults) == 0 {
		for _, gap := range report.Gaps {
			fmt.Fprintf(table, "no commit for %d ms from %s\n", gap.LengthMs, formatClockTime(gap.StartMs))
		}
	}
	for _, suspension := range report.Suspensions {
		cause, end := "an operator", "the end"
		if suspension.IsByDrift {
			cause = "the drift test"
		}
		if suspension.EndMs != 0 {
			end = formatClockTime(suspension.EndMs)
		}
		fmt.Fprintf(table, "%s suspended %s from %s to %s\n", cause, console.EscapeText(suspension.Domain), formatClockTime(suspension.StartMs), end)
	}
	fmt.Fprintln(table)
	for _, result := range slices.Sorted(maps.Keys(report.Results)) {
		fmt.Fprintf(table, "submissions, %s\t%d\n", console.EscapeText(string(result)), report.Results[result])
	}
	for _, outcome := range slices.Sorted(maps.Keys(report.Outcomes)) {
		fmt.Fprintf(table, "entries, %s\t%d\n", console.EscapeText(outcome), report.Outcomes[outcome])
	}
	fmt.Fprintf(table, "valid, escalated for judges' errors in an outage\t%d\n", report.EscalatedInOutageCount)
	fmt.Fprintf(table, "validators that served the whole log\t%d\n", report.FinalReadCount)
	fmt.Fprintf(table, "entries that they served from the archive\t%d\n", report.ColdReadCount)
	fmt.Fprintf(table, "validators with a complete history\t%d\n", report.CompleteCount)
	fmt.Fprintf(table, "evidence bundles retrieved\t%d\n", report.RetrievalCount)
	fmt.Fprintf(table, "of those, from the archive\t%d\n", report.ColdRetrievalCount)
	fmt.Fprintf(table, "epochs\t%d\n", report.EpochCount)
	fmt.Fprintf(table, "largest honest validator\t%d MiB resident\n", report.MaxRSSBytes>>20)
	fmt.Fprintln(table, "\npromise\tchecks\tviolations")
	for _, verdict := range report.Verdicts {
		fmt.Fprintf(table, "%s\t%d\t%d\n", verdict.Promise, verdict.CheckCount, verdict.ViolationCount)
	}
	for _, verdict := range report.Verdicts {
		for _, example := range verdict.Examples {
			fmt.Fprintf(table, "%s: %s\n", verdict.Promise, console.EscapeText(example))
		}
	}
	return table.Flush()
}
