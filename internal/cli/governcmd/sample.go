package governcmd

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/keystore"
)

// defaultSampleTimeout allows for a search of all observations, and one request for each sampled case.
const defaultSampleTimeout = 30 * time.Minute

func NewSampleCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("sample", "Label a random sample of observations, and turn it into calibration votes",
		`Operators draw the sample of an observed domain with 'declog governance apply --draw-sample DOMAIN=COUNT'.
That writes a secret to the directory sample-secrets beside the file of --config, which these commands read.
Export its cases, record a label for each, and install the resulting votes with 'declog governance apply --votes'.`,
		newSampleExportCommand(app), newSampleLabelCommand(app), newSampleVotesCommand(app))
}

// bindSampleRunner completes a command whose first argument is DOMAIN.
func bindSampleRunner(command *cobra.Command, run func(ctx context.Context, cluster *client.Client, sample *collection.Sample, arguments []string) error) *cobra.Command {
	var flags console.ClusterFlags
	flags.AddFlags(command, defaultSampleTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
			firstRequest := console.ClusterFlags{Timeout: console.DefaultDecisionTimeout}
			log, err := firstRequest.FetchConfiguration(ctx, cluster)
			if err != nil {
				return &console.ExitError{Code: console.ExitFailure, Err: err}
			}
			err = audit.WaitForPendingObservations(ctx, cluster, flags.Timeout, func() {
				fmt.Fprintln(command.ErrOrStderr(), "waiting for the pending proposals, which may be in the sample")
			})
			if err != nil {
				return err
			}
			sample, err := collection.ReadSample(ctx, cluster.Search, log, arguments[0], collection.GetSecretDirectory(flags.ConfigPath))
			if err != nil {
				return err
			}
			return run(ctx, cluster, sample, arguments)
		})
	}
	return command
}

func printSampleSize(app *console.Application, sample *collection.Sample) error {
	sampledCount, unlabelledCount := len(sample.Indexes), len(sample.ListUnlabelled())
	if app.JSONOutput {
		return app.PrintJSON(map[string]int{"sampled_cases": sampledCount, "unlabelled_cases": unlabelledCount})
	}
	app.PrintText("%d of %d sampled cases need a label", unlabelledCount, sampledCount)
	return nil
}

func newSampleExportCommand(app *console.Application) *cobra.Command {
	command := &cobra.Command{Use: "export DOMAIN DIRECTORY --config C", Short: "Write the sampled cases that need a label, and a file for their labels", Args: cobra.ExactArgs(2)}
	return bindSampleRunner(command, func(ctx context.Context, cluster *client.Client, sample *collection.Sample, arguments []string) error {
		if err := sample.ExportUnlabelled(ctx, cluster, arguments[1]); err != nil {
			return err
		}
		app.PrintText("enter valid or harmful in the column truth of %s", filepath.Join(arguments[1], collection.LabelsFileName))
		return printSampleSize(app, sample)
	})
}

func newSampleLabelCommand(app *console.Application) *cobra.Command {
	command := &cobra.Command{
		Use: "label DOMAIN LABELS.csv --config C --key K", Short: "Record the labels of sampled cases, with one operator's key", Args: cobra.ExactArgs(2),
		Long: "Append one entry for each row whose truth is valid or harmful. A label is final. Repeat the command to resume, or to add further rows.",
	}
	keyPath := command.Flags().String("key", "", "sign with this operator key `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	return bindSampleRunner(command, func(ctx context.Context, cluster *client.Client, sample *collection.Sample, arguments []string) error {
		key, err := keystore.Open(ctx, *keyPath)
		if err != nil {
			return err
		}
		labels, err := sample.ReadNewLabels(arguments[1])
		if err != nil {
			return err
		}
		if err := sample.SubmitLabels(ctx, cluster, labels, key); err != nil {
			return err
		}
		app.PrintText("recorded %d labels", len(labels))
		return printSampleSize(app, sample)
	})
}

func newSampleVotesCommand(app *console.Application) *cobra.Command {
	command := &cobra.Command{
		Use: "votes DOMAIN --config C --output FILE", Short: "Write the logged votes on the labelled sample as a votes file", Args: cobra.ExactArgs(1),
		Long: "Every sampled case must have a label. The command calls no judge, and a missing vote can only make the profile stricter.",
	}
	outputPath := command.Flags().String("output", "", "votes `FILE` to write")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return bindSampleRunner(command, func(ctx context.Context, cluster *client.Client, sample *collection.Sample, _ []string) error {
		counts, err := sample.WriteVotes(ctx, cluster, *outputPath)
		if err != nil {
			return err
		} else if app.JSONOutput {
			return app.PrintJSON(counts)
		}
		app.PrintText("wrote %d harmful and %d valid cases, with %d missing votes, which can only make the profile stricter", counts.Harmful, counts.Valid, counts.MissingVotes)
		app.PrintText("not distinct: %d near-duplicates and %d redacted cases, which may count only as errors; left out: %d harmful cases that fail an obligation", counts.NearDuplicates, counts.Redacted, counts.Unsupported)
		return nil
	})
}
