package readcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

func NewGetCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var certificate console.CertificateFlags
	var wait bool
	command := &cobra.Command{
		Use:   "get INDEX|ID --config C",
		Short: "Fetch and verify one decision",
		Long: `Fetch a decision by its index in the log or by its proposal ID, and verify its certificate.

Exit codes: 0 decided (with any outcome), 5 pending or no decision in time, 1 not found or error, 2 usage.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			selector, err := console.ParseEntrySelector(arguments[0])
			if err != nil {
				return err
			}
			if err := certificate.CheckOutputPath(); err != nil {
				return err
			}
			if wait && !command.Flags().Changed("timeout") {
				flags.Timeout = console.DefaultDecisionTimeout
			}
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				decision, err := selector.FetchDecision(ctx, cluster, wait)
				if err != nil {
					return err
				}
				return certificate.DeliverDecision(ctx, app, cluster, decision)
			})
		},
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	certificate.AddFlags(command)
	command.Flags().BoolVar(&wait, "wait", false, "wait until the decision exists; the default timeout is then "+console.DefaultDecisionTimeout.String())
	return command
}
