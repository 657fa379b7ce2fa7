package readcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/verify"
)

func NewGetCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var certificate console.CertificateFlags
	var wait bool
	var idempotencyKey, clientName string
	command := &cobra.Command{
		Use:   "get INDEX|ID|--idempotency-key KEY --config C",
		Short: "Fetch and verify one decision",
		Long: `Fetch a decision by its index in the log or by its proposal ID, and verify its certificate.
With --idempotency-key instead of the argument, fetch the decision on the proposal with that key.

Exit codes: 0 decided (with any outcome), 5 pending or no decision in time, 1 not found or error, 2 usage.`,
		Args: func(command *cobra.Command, arguments []string) error {
			switch hasKey := command.Flags().Changed("idempotency-key"); {
			case hasKey && (len(arguments) > 0 || wait):
				return console.NewUsageError("--idempotency-key excludes INDEX, ID and --wait")
			case hasKey && idempotencyKey == "":
				return console.NewUsageError("--idempotency-key is empty")
			case hasKey:
				return nil
			case clientName != "":
				return console.NewUsageError("--client requires --idempotency-key")
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			fetchDecision := func(ctx context.Context, cluster *client.Client, _ bool) (*verify.Decision, error) {
				return cluster.GetByIdempotencyKey(ctx, clientName, idempotencyKey)
			}
			if len(arguments) > 0 {
				selector, err := console.ParseEntrySelector(arguments[0])
				if err != nil {
					return err
				}
				fetchDecision = selector.FetchDecision
			}
			if err := certificate.CheckOutputPath(); err != nil {
				return err
			}
			if wait && !command.Flags().Changed("timeout") {
				flags.Timeout = console.DefaultDecisionTimeout
			}
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				decision, err := fetchDecision(ctx, cluster, wait)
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
	command.Flags().StringVar(&idempotencyKey, "idempotency-key", "", "the `KEY` of the proposal")
	command.Flags().StringVar(&clientName, "client", "", "the `NAME` of the client that used the key; the default is this client")
	return command
}
