package governcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

func NewRedactCommand(app *console.Application) *cobra.Command {
	var flags actionFlags
	var itemNames []string
	var redactsAll bool
	command := &cobra.Command{
		Use:   "redact INDEX|ID (--item NAME... | --all-items) --config C (--key K... | --output FILE)",
		Short: "Withhold evidence items from all clients for good, with the operators' threshold",
		Long: `Validators then refuse the items in every bundle that has them, and the full certificates and rationales of those entries.
Digests and receipts stay valid. The bytes stay on the validators' disks, so also rotate a leaked secret.`,
		Example: "  declog redact 17 --item deploy.log --config D/client.toml --key K0 --key K1 --reason 'holds an access key'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			selector, err := console.ParseEntrySelector(arguments[0])
			if err != nil {
				return err
			}
			if redactsAll == (len(itemNames) > 0) {
				return console.NewUsageError("expected either --item or --all-items")
			}
			return flags.runAction(command, app, func(ctx context.Context, cluster *client.Client, state governance.State) (*governance.Draft, error) {
				decision, err := selector.FetchDecision(ctx, cluster, false)
				if err != nil {
					return nil, err
				}
				manifest, err := cluster.GetManifest(ctx, decision)
				if err != nil {
					return nil, err
				}
				return wrapDraft(state)(state.DraftRedaction(flags.reason, decision.Index, manifest, itemNames...))
			})
		},
	}
	flags.addFlags(command, true, true)
	command.Flags().StringArrayVar(&itemNames, "item", nil, "`NAME` of an evidence item, as 'declog evidence' lists it; repeatable")
	command.Flags().BoolVar(&redactsAll, "all-items", false, "redact every item of the entry, including those that other entries share")
	return command
}
