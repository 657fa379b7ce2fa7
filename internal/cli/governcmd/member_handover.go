package governcmd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func addAcceptedLossFlags(command *cobra.Command, accepted *client.AcceptedLosses) {
	command.Flags().BoolVar(&accepted.Rationales, "abandon-rationales", false, "do not wait for the rationales of a departed validator whose disk is lost")
	command.Flags().BoolVar(&accepted.Evidence, "accept-lost-evidence", false, "succeed although validators report lost evidence")
}

func newHandoverCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var accepted client.AcceptedLosses
	command := &cobra.Command{
		Use:   "handover --config C",
		Short: "Wait until every validator holds all history, so that departed ones can be shut down",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				state, err := cluster.GetGovernance(ctx)
				if err != nil {
					return err
				}
				return waitForHandover(ctx, app, cluster, state.Log.GetEpoch(), accepted)
			})
		},
	}
	flags.AddFlags(command, defaultHandoverTimeout)
	addAcceptedLossFlags(command, &accepted)
	return command
}

// addWaiverHints names the flags that waive cause.
func addWaiverHints(cause error) error {
	if errors.Is(cause, client.ErrUnfinishedDeparture) {
		cause = fmt.Errorf("%w; add --abandon-rationales if that disk is lost, or if an earlier handover has released it", cause)
	}
	if errors.Is(cause, client.ErrLostEvidence) {
		cause = fmt.Errorf("%w; add --accept-lost-evidence if no disk or object store can restore it", cause)
	}
	return cause
}

func waitForHandover(ctx context.Context, app *console.Application, cluster *client.Client, epoch uint64, accepted client.AcceptedLosses) error {
	bar, printCause := app.NewProgressBar("shards"), newCausePrinter(app, "the handover waits: ")
	var totalCount uint64
	var lastSurvey client.Survey
	err := cluster.ReportUntilHandover(ctx, epoch, accepted, func(survey client.Survey, incomplete validatorset.Set, cause error) {
		var missingCount uint64
		for index := range incomplete.All() {
			missingCount += survey.Statuses[index].GetMissingShards() + survey.Statuses[index].GetArchive().GetMissingSegments()
		}
		totalCount, lastSurvey = max(totalCount, missingCount), survey
		if cause != nil && incomplete.IsEmpty() {
			bar.Clear()
			printCause(addWaiverHints(cause))
		} else {
			bar.ShowCount(totalCount-missingCount, totalCount)
		}
	})
	if bar.Clear(); err != nil {
		return &console.ExitError{Code: console.ExitFailure, Err: fmt.Errorf("the handover is not complete: %w", addWaiverHints(err))}
	}
	return printHandover(app, lastSurvey)
}

func printHandover(app *console.Application, survey client.Survey) error {
	latest, departed, verifying := survey.Epoch, append([]string{}, survey.ListDepartures()...), []string{}
	unfinished, lossReporters := append([]string{}, survey.ListUnfinishedDepartures()...), append([]string{}, survey.ListNames(survey.FindLossReporters())...)
	for _, status := range survey.Statuses {
		if status.GetArchive().GetUnverifiedSegments() > 0 {
			verifying = append(verifying, status.GetValidator())
		}
	}
	if app.JSONOutput {
		return app.PrintJSON(map[string]any{
			"epoch": latest.GetEpoch(), "validators": len(latest.Validators), "departed": departed, "unfinished_departures": unfinished, "verifying": verifying,
			"reporting_lost_evidence": lossReporters,
		})
	}
	if len(lossReporters) == 0 {
		app.PrintText("all %d validators of epoch %d report a complete history", len(latest.Validators), latest.GetEpoch())
	} else {
		app.PrintText("all %d validators of epoch %d hold the history that can be restored; %d report lost evidence", len(latest.Validators), latest.GetEpoch(), len(lossReporters))
	}
	for _, name := range verifying {
		app.PrintText("%s is verifying the objects that it adopted, which add no redundancy until then", console.EscapeText(name))
	}
	for _, name := range departed {
		if slices.Contains(unfinished, name) {
			app.PrintText("warning: the rationales that only %s has are abandoned", console.EscapeText(name))
		} else {
			app.PrintText("%s can be shut down", console.EscapeText(name))
		}
	}
	return nil
}
