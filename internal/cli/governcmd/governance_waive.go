package governcmd

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newWaiveCommand(app *console.Application) *cobra.Command {
	const maxDuration = governance.MaxWaiverMs * time.Millisecond
	var flags actionFlags
	var duration time.Duration
	var isEnd bool
	waiver := &pb.Waiver{}
	command := &cobra.Command{
		Use:   "waive (LINEAGE [--for DURATION] | --end) --config C (--key K... | --output FILE)",
		Short: "Let proposals commit without one lineage for a limited time",
		Long: `Waive a lineage's minimum, without a new calibration. The thresholds stay, and that lineage loses its veto.
Without --domain, the waiver covers all domains. It replaces any earlier waiver.`,
		Example: "  declog governance waive lineage-3 --for 4h --domain access --config D/client.toml --key K0 --key K1 --reason 'provider outage'",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				waiver.Lineage = arguments[0]
			}
			if isEnd != (waiver.GetLineage() == "") {
				return console.NewUsageError("expected exactly one of LINEAGE and --end")
			}
			if duration <= 0 || duration > maxDuration {
				return console.NewUsageError("--for is %v, expected a positive duration of at most %v", duration, maxDuration)
			}
			return flags.runAction(command, app, func(_ context.Context, _ *client.Client, state governance.State) (*governance.Draft, error) {
				waiver.ExpiresAtMs = time.Now().Add(duration).UnixMilli()
				return wrapDraft(state)(state.DraftWaiver(flags.reason, waiver))
			})
		},
	}
	flags.addFlags(command, true, true)
	command.Flags().DurationVar(&duration, "for", time.Hour, "the `DURATION` from now until the waiver, and its draft, expire")
	command.Flags().StringArrayVar(&waiver.Domains, "domain", nil, "waive the lineage only in this `DOMAIN`; may be repeated")
	command.Flags().BoolVar(&isEnd, "end", false, "end the operators' waiver that is in force")
	command.MarkFlagsMutuallyExclusive("end", "domain")
	return command
}
