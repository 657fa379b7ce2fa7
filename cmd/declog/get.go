package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
)

func newGetCommand(app *application) *cobra.Command {
	var flags clusterFlags
	var certificate certificateFlags
	var wait bool
	command := &cobra.Command{
		Use:   "get INDEX|ID --config C",
		Short: "Fetch and verify one decision",
		Long: `Fetch a decision by its index in the log or by its proposal ID, and verify its certificate.

Exit codes: 0 decided (with any outcome), 5 pending or no decision in time, 1 not found or error, 2 usage.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			selector, err := parseEntrySelector(arguments[0])
			if err != nil {
				return err
			}
			if err := certificate.checkOutputPath(); err != nil {
				return err
			}
			if wait && !command.Flags().Changed("timeout") {
				flags.timeout = defaultDecisionTimeout
			}
			return flags.callCluster(command, func(ctx context.Context, cluster *client.Client) error {
				decision, err := selector.fetchDecision(ctx, cluster, wait)
				if err != nil {
					return err
				}
				return certificate.deliverDecision(ctx, app, cluster, decision)
			})
		},
	}
	flags.addFlags(command, defaultReadTimeout)
	certificate.addFlags(command)
	command.Flags().BoolVar(&wait, "wait", false, "wait until the decision exists; the default timeout is then "+defaultDecisionTimeout.String())
	return command
}
