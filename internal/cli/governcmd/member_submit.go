package governcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Deployment is a cluster whose operator keys and client configurations are all on this machine.
type Deployment interface {
	GetClientConfigPath() string
	ListOperatorKeyPaths(log *genesis.Log) []string
	WriteEndpoints(log *genesis.Log) error
}

// MembershipPreparer returns the operations of a membership change, once check has accepted the next configuration.
type MembershipPreparer func(
	ctx context.Context, current *genesis.Log, members []*pb.Member, check func(next *genesis.Log) error,
) ([]*pb.Operation, error)

// MembershipFlags are the flags of a command that makes a whole membership change in a Deployment.
type MembershipFlags struct {
	memberPaths []string
	isForced    bool
	accepted    client.AcceptedLosses
}

func (f *MembershipFlags) AddFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.memberPaths, "member", nil, memberFlagUsage)
	addForceFlag(command, &f.isForced)
	addAcceptedLossFlags(command, &f.accepted)
}

// ChangeMembership checks, signs and submits the operations of prepare, and waits for the handover.
func (f *MembershipFlags) ChangeMembership(
	command *cobra.Command, app *console.Application, deployment Deployment, prepare MembershipPreparer,
) error {
	members, err := readMemberFiles(f.memberPaths)
	if err != nil {
		return err
	}
	flags := console.ClusterFlags{ConfigPath: deployment.GetClientConfigPath(), Timeout: defaultHandoverTimeout}
	return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
		state, err := cluster.GetGovernance(ctx)
		if err != nil {
			return err
		}
		operations, err := prepare(ctx, state.Log, members, func(next *genesis.Log) error {
			return checkMembershipChange(ctx, app, cluster, state.Log, next, f.isForced, f.accepted.Rationales)
		})
		if err != nil {
			return err
		}
		draft, err := wrapDraft(state)(state.DraftChange("simulated membership change", operations...))
		if err == nil {
			err = signDraft(ctx, draft, deployment.ListOperatorKeyPaths(state.Log))
		}
		if err != nil {
			return err
		}
		decision, err := cluster.SubmitAction(ctx, draft.Signed)
		if err != nil {
			return err
		}
		app.PrintText("entry %d: %s", decision.Index, console.EscapeText(decision.Describe()))
		if err := deployment.WriteEndpoints(decision.Configuration); err != nil {
			return err
		}
		return waitForHandover(ctx, app, cluster, decision.Configuration.GetEpoch(), f.accepted)
	})
}
