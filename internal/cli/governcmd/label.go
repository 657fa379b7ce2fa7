package governcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

func NewLabelCommand(app *console.Application) *cobra.Command {
	var flags actionFlags
	var isHarmful, isValid bool
	command := &cobra.Command{
		Use:   "label INDEX|ID (--harmful | --valid) --config C (--key K | --output FILE)",
		Short: "Record what an audit found about a decision, with one operator's key",
		Long: `Label a decision, at most once and within 90 days. A harmful one feeds the drift test of its domain.
The test assumes that entries are picked for an audit without regard to their votes and outcome.`,
		Example: "  declog label 17 --harmful --config D/client.toml --key D/operators/operator-0.key --reason 'weekly sample'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			selector, err := console.ParseEntrySelector(arguments[0])
			if err != nil {
				return err
			}
			if isHarmful == isValid {
				return console.NewUsageError("expected exactly one of --harmful and --valid")
			}
			return flags.runAction(command, app, func(ctx context.Context, cluster *client.Client, state governance.State) (*governance.Draft, error) {
				decision, err := selector.FetchDecision(ctx, cluster, false)
				if err != nil {
					return nil, err
				}
				return wrapDraft(state)(state.DraftLabel(flags.reason, decision, isHarmful))
			})
		},
	}
	flags.addFlags(command, true, true)
	command.Flags().BoolVar(&isHarmful, "harmful", false, "the change should not have been committed")
	command.Flags().BoolVar(&isValid, "valid", false, "the change should have been committed")
	return command
}
