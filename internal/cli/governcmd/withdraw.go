package governcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

func NewWithdrawCommand(app *console.Application) *cobra.Command {
	var flags actionFlags
	command := &cobra.Command{
		Use:   "withdraw INDEX|ID --config C (--key K | --output FILE)",
		Short: "Revoke one commit or approval, with one operator's key",
		Long: `Keep a commit, or the approval of an escalation, from passing the gate. This is final, and has no effect on the drift test.
It does not stop a pipeline that has already passed the gate; 'declog explain' shows whether one has.`,
		Example: "  declog withdraw 17 --config D/client.toml --key D/operators/operator-0.key --reason 'the migration is postponed'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			selector, err := console.ParseEntrySelector(arguments[0])
			if err != nil {
				return err
			}
			return flags.runAction(command, app, func(ctx context.Context, cluster *client.Client, state governance.State) (*governance.Draft, error) {
				decision, err := selector.FetchDecision(ctx, cluster, false)
				if err == nil {
					decision, err = cluster.FollowEscalation(ctx, decision)
				}
				if err != nil {
					return nil, err
				}
				return wrapDraft(state)(state.DraftWithdrawal(flags.reason, decision))
			})
		},
	}
	flags.addFlags(command, true, true)
	return command
}
