package nodecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/server/health"
)

func NewStatusCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var showsLatency bool
	var stoppedName string
	command := &cobra.Command{
		Use:   "status --config C",
		Short: "Show the leader, and the health of each validator, lineage and domain",
		Long:  "Show the leader, and the health of each validator, lineage and domain. The validators' reports cannot be verified. The exit code is 1 unless every domain can commit and the history can be read.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.CallCluster(command, func(_ context.Context, cluster *client.Client) error {
				collected := health.CollectCluster(command.Context(), cluster, flags.Timeout)
				if command.Flags().Changed("can-stop") {
					return printStopCheck(app, collected, stoppedName)
				}
				collected.SampleHistory(command.Context(), func(ctx context.Context, index uint64) error { return readSample(ctx, cluster, index) }, flags.Timeout)
				report := health.Summarize(collected)
				if err := printStatus(app, report, cmp.Or(collected.Governance.Log, collected.Log), showsLatency); err != nil || len(report.Problems) == 0 {
					return err
				}
				return errors.New(strings.Join(report.Problems, "\n"))
			})
		},
	}
	flags.AddFlags(command, console.DefaultStatusTimeout)
	command.Flags().BoolVar(&showsLatency, "latency", false, "also show the latency of each validator in each phase")
	command.Flags().StringVar(&stoppedName, "can-stop", "", canStopUsage)
	return command
}

// readSample accepts ErrPermission, because a client need not be a reader, and ErrNotFound, because retention may have just deleted the entry.
func readSample(ctx context.Context, cluster *client.Client, index uint64) error {
	for _, err := range cluster.ReadLog(ctx, index) {
		if errors.Is(err, client.ErrPermission) || errors.Is(err, client.ErrNotFound) {
			break
		}
		return err
	}
	return nil
}

func printStatus(app *console.Application, report health.Summary, log *genesis.Log, showsLatency bool) error {
	if app.JSONOutput {
		return app.PrintJSON(struct {
			health.Summary
			Zones []console.ZoneSummary `json:"zones"`
		}{report, console.SummarizeZones(log)})
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Log %s, simulation: %t, epoch %d\n%d of %d endpoints ready; ordering needs %d of %d validators\n",
		report.LogID, report.Simulation, report.Epoch, report.ReadyCount, len(report.Validators), report.QuorumSize, report.ValidatorCount)
	writeSummary(table, report)
	writeUpgrade(table, report.Upgrade)
	writeSlowValidators(table, report)
	fmt.Fprintln(table, "\nENDPOINT\tVALIDATOR\tVERSION\tPROTOCOL\tTERM\tLEADER\tHEIGHT\tLAG\tENTRIES\tPENDING\tSTATE")
	for _, validator := range report.Validators {
		state := console.EscapeText(validator.State)
		if validator.Error != "" {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t-\t-\t-\t-\t-\t-\t%s\n",
				console.EscapeText(validator.Endpoint), console.EscapeText(cmp.Or(validator.Name, "-")), state)
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%d\t%d\t%d\t%d\t%s\n", console.EscapeText(validator.Endpoint), console.EscapeText(validator.Name),
			console.EscapeText(validator.Version), describeProtocol(validator),
			validator.Term, console.EscapeText(validator.Leader), validator.Height, validator.LagBlocks, validator.LogSize, validator.PendingProposals, state)
	}
	if showsLatency {
		writeLatencies(table, report)
	}
	writeHealth(table, report)
	defer app.PrintZones(log)
	return table.Flush()
}
