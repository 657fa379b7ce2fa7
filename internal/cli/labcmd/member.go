package labcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/cli/governcmd"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const maxAddedValidators = 64

func NewSimulateMemberCommand(app *console.Application) *cobra.Command {
	var directory string
	var change governcmd.MembershipFlags
	var edit devnet.MembershipEdit
	command := &cobra.Command{
		Use:   "simulate --dir D [--add N] [--member FILE] [--remove NAME] [--rotate NAME]",
		Short: "Make a whole membership change in a running cluster with simulated judges",
		Long: `Create the added nodes, which 'declog dev' starts, and the next keys. Calibrate the simulated judges, sign with the
directory's operator keys, submit, and wait for the handover. For a cluster from 'declog init', start
the nodes yourself and use --member instead of --add and --rotate.`,
		Example: "  declog member simulate --dir D --add 1 --remove validator-00",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if edit.AddedCount < 0 || edit.AddedCount > maxAddedValidators {
				return console.NewUsageError("--add is %d, expected 0 to %d", edit.AddedCount, maxAddedValidators)
			}
			deployment, err := devnet.LoadAny(directory)
			if err != nil {
				return err
			}
			return change.ChangeMembership(command, app, deployment, func(
				ctx context.Context, current *genesis.Log, members []*pb.Member, check func(*genesis.Log) error,
			) ([]*pb.Operation, error) {
				edit.Members = members
				return deployment.PrepareMembershipChange(ctx, current, edit, check)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "`DIRECTORY` of 'declog dev' or 'declog init'")
	flags.IntVar(&edit.AddedCount, "add", 0, "`NUMBER` of validators to add")
	flags.StringArrayVar(&edit.Removed, "remove", nil, "remove the validator `NAME`")
	flags.StringArrayVar(&edit.Rotated, "rotate", nil, "give the validator `NAME` a new key")
	change.AddFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	command.MarkFlagsOneRequired("add", "member", "remove", "rotate")
	return command
}
