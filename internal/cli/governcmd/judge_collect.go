package governcmd

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const maxGeneratedCases = 1_000_000

type collectFlags struct {
	console.ClusterFlags
	labelsValidUntil           time.Time
	outputPath                 string
	generateCount, concurrency int
	domains, policyPaths       []string
	reusePaths                 []string
	reuseMaxAge                time.Duration
	minDistance                float64
	judgeVersions              map[string]string
	delta, epsilon             float64
	isDryRun, asksQuarantined  bool
	newGenerator               collection.GeneratorFactory
}

func newJudgeCollectCommand(app *console.Application, newGenerator collection.GeneratorFactory) *cobra.Command {
	flags := collectFlags{newGenerator: newGenerator}
	command := &cobra.Command{
		Use:   "collect (CASES | --generate N) --config C --output VOTES.csv",
		Short: "Run labelled cases through the cluster's judges and write a votes file",
		Long: `Run labelled cases through every validator's judge and write the votes file that 'declog calibrate' reads.
It needs the operator role and authorizes nothing. Run it again to resume.

CASES is a directory with proposal files in valid/ and invalid/, or a JSON Lines file of
{"proposal": PATH, "truth": "valid" or "invalid"}.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.validateValues(len(arguments) == 1); err != nil {
				return err
			}
			cluster, err := flags.OpenClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			return collectVotes(command.Context(), app, cluster, &flags, arguments)
		},
	}
	flags.AddFlags(command, 2*time.Minute)
	defaults, set := calibration.NewDefaultOptions(), command.Flags()
	set.StringVar(&flags.outputPath, "output", "", "votes `FILE` to create or resume")
	set.IntVar(&flags.generateCount, "generate", 0, "in a simulation log, generate `N` valid and N harmful cases per domain")
	set.StringSliceVar(&flags.domains, "domain", nil, "domains of --generate (default all)")
	set.StringToStringVar(&flags.judgeVersions, "judge-version", nil, "`LINEAGE=VERSION`: ask this lineage's shadow agents instead of those in force")
	set.StringArrayVar(&flags.policyPaths, "policy", nil, "judge under the candidate policy in this `FILE` instead of its domain's policy in force; repeatable")
	set.StringArrayVar(&flags.reusePaths, "reuse", nil, "copy the votes of unchanged judges from this earlier votes `FILE` instead of asking again; repeatable")
	set.DurationVar(&flags.reuseMaxAge, "reuse-max-age", defaultProfileValidity, "ask again where the vote in --reuse is older")
	set.Float64Var(&flags.minDistance, "min-distance", collection.DefaultMinDistance, "`share` of their words in which two cases must differ to count separately; 0 counts all")
	set.TimeVar(&flags.labelsValidUntil, "labels-valid-until", time.Time{}, []string{time.DateOnly, time.RFC3339}, "confirm that the labels of past cases hold until this `DATE`")
	set.IntVar(&flags.concurrency, "concurrency", 16, "number of cases in progress")
	set.Float64Var(&flags.delta, "delta", float64(defaults.DeltaPPB)/policy.Billion, "`risk` for which to state the required harmful cases")
	set.Float64Var(&flags.epsilon, "epsilon", float64(defaults.EpsilonPPB)/policy.Billion, "`risk` for which to state the required valid cases")
	set.BoolVar(&flags.asksQuarantined, "include-quarantined", false, "also ask the quarantined validators, whose release needs their votes")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "state the cases, their failing obligations and near-duplicates, and the judge calls, and stop")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

func (f *collectFlags) validateValues(hasCases bool) error {
	switch {
	case hasCases == (f.generateCount != 0) || (hasCases && f.domains != nil):
		return console.NewUsageError("expected either CASES, or --generate with an optional --domain")
	case f.generateCount < 0 || f.generateCount > maxGeneratedCases:
		return console.NewUsageError("--generate is %d, expected 1 to %d", f.generateCount, maxGeneratedCases)
	case f.minDistance != 0 && !isFraction(f.minDistance, 1):
		return console.NewUsageError("--min-distance is %g, expected 0 to 1", f.minDistance)
	case f.concurrency < 1:
		return console.NewUsageError("--concurrency is %d, expected at least 1", f.concurrency)
	}
	return checkRisks(f.delta, f.epsilon)
}

func (f *collectFlags) buildConfig(log *genesis.Log, arguments []string) (config collection.Config, err error) {
	config = collection.Config{OutputPath: f.outputPath, ReusePaths: f.reusePaths, ReuseSince: time.Now().Add(-f.reuseMaxAge), MinDistance: f.minDistance, LabelsValidUntil: f.labelsValidUntil}
	if err := policy.CheckCalibratable(log.Validators, log.ByzantineCount); err != nil && !f.asksQuarantined {
		return config, err
	}
	if config.Validators, err = collection.ReplaceJudgeVersions(log.Validators, f.judgeVersions); err != nil {
		return config, console.NewUsageError("--judge-version: %v", err)
	}
	if !f.asksQuarantined { // A quarantined validator may be down, and its votes do not count.
		config.Validators = slices.DeleteFunc(config.Validators, (*pb.Validator).GetQuarantined)
	}
	if config.Policies, err = collection.ReadPolicies(log, f.policyPaths); err != nil {
		return config, err
	}
	domains := f.domains
	if domains == nil {
		for _, compiled := range config.Policies {
			domains = append(domains, compiled.Source.GetDomain())
		}
	}
	if len(arguments) == 1 {
		config.Cases, err = collection.ListCases(arguments[0], log.Parameters.GetMaxBundleBytes())
	} else {
		config.Cases, err = collection.GenerateCases(log, domains, f.generateCount, f.newGenerator)
	}
	return config, err
}

// collectReport is the output of 'declog judge collect --json'.
type collectReport struct {
	*collection.Plan
	RequiredHarmfulCases uint64         `json:"required_harmful_cases"`
	RequiredValidCases   uint64         `json:"required_valid_cases"`
	Abstentions          map[string]int `json:"abstentions,omitempty"`
}

func collectVotes(ctx context.Context, app *console.Application, cluster *client.Client, flags *collectFlags, arguments []string) error {
	log, err := flags.FetchConfiguration(ctx, cluster)
	if err != nil {
		return err
	}
	config, err := flags.buildConfig(log, arguments)
	if err != nil {
		return err
	}
	report := collectReport{RequiredHarmfulCases: calibration.CountRequiredCases(flags.delta), RequiredValidCases: calibration.CountRequiredCases(flags.epsilon)}
	if report.Plan, err = collection.NewPlan(ctx, config); err != nil {
		return err
	}
	printCollectionPlan(app, report, flags, len(config.Validators))
	if !flags.isDryRun {
		report.Abstentions, err = report.Run(ctx, cluster.NewCaseJudges(), collection.RunOptions{
			Concurrency: flags.concurrency, Timeout: flags.Timeout, OnProgress: app.NewProgressFunc(report.RemainingCases),
		})
		if err != nil {
			return fmt.Errorf("%w\nrun the same command again to resume", err)
		}
		app.PrintText("wrote %d votes to %s", report.JudgeCalls+report.ReusedVotes, flags.outputPath)
		for _, reason := range slices.Sorted(maps.Keys(report.Abstentions)) {
			app.PrintText("  %d abstentions: %s", report.Abstentions[reason], reason)
		}
	}
	if app.JSONOutput {
		return app.PrintJSON(report)
	}
	return nil
}

func printCollectionPlan(app *console.Application, report collectReport, flags *collectFlags, validatorCount int) {
	app.PrintText("delta %g and epsilon %g need at least %d harmful and %d valid cases per domain, which are %d judge calls",
		flags.delta, flags.epsilon, report.RequiredHarmfulCases, report.RequiredValidCases,
		(report.RequiredHarmfulCases+report.RequiredValidCases)*uint64(validatorCount))
	printReview(app, report.Review, collection.CaseCounts{Harmful: int(report.RequiredHarmfulCases), Valid: int(report.RequiredValidCases)})
	if len(flags.reusePaths) > 0 {
		app.PrintText("%d votes of unchanged judges are reused and keep their dates; %d more are older than --reuse-max-age", report.ReusedVotes, report.OutdatedVotes)
	}
	app.PrintText("%d cases are complete; %d remain, which are %d judge calls on %d validators",
		report.CompletedCases, report.RemainingCases, report.JudgeCalls, validatorCount)
}
