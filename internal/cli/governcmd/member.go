package governcmd

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	defaultHandoverTimeout = 10 * time.Minute
	maxAddedValidators     = 64
)

func NewMemberCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("member", "Add, replace or remove validators, or rotate their keys",
		`The owner of a new key runs prepare. Operators pass the file to 'declog governance' with --member, and name
departing validators with --remove-member. Keep those running until handover succeeds.`,
		newPrepareMemberCommand(app), newHandoverCommand(app), newSimulateMemberCommand(app))
}

func newPrepareMemberCommand(app *console.Application) *cobra.Command {
	var genesisPath, keyPath, outputPath string
	validator := &pb.Validator{}
	command := &cobra.Command{
		Use:   "prepare NAME [--genesis G] --key K --output FILE",
		Short: "Describe a validator and prove possession of its key, offline",
		Long: `A new validator needs --lineage, --weight and both addresses.
An existing one keeps the fields that are not given.`,
		Example: "  declog member prepare validator-64 --genesis genesis.json --key validator.key --output member.json \\\n" +
			"    --lineage lineage-0 --weight 1 --peer-address host:7400 --api-address host:7401",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := keystore.LoadPrivateKey(command.Context(), keyPath)
			if err != nil {
				return err
			}
			var logID signing.Digest
			if genesisPath != "" {
				log, _, err := genesis.ReadLatestEpoch(genesisPath)
				if err != nil {
					return err
				}
				logID = log.ID
			}
			validator.Name, validator.PublicKey = arguments[0], key.GetPublicKey()
			member := genesis.ProveKey(logID, validator, key)
			if err := textfile.WriteMessage(outputPath, member, 0o644); err != nil || !app.JSONOutput {
				return err
			}
			return app.PrintJSON(member)
		},
	}
	flags := command.Flags()
	flags.StringVar(&genesisPath, "genesis", "", "genesis `FILE` of the log; omit it for a founding validator, whose file goes to 'declog genesis'")
	flags.StringVar(&keyPath, "key", "", "the validator's key `FILE`")
	flags.StringVar(&outputPath, "output", "", "`FILE` to write; it holds no secret")
	flags.StringVar(&validator.Lineage, "lineage", "", "`NAME` of the judge's model family")
	flags.StringVar(&validator.Zone, "zone", "", "`NAME` of the group of hosts that can fail together with this one")
	flags.Uint32Var(&validator.Weight, "weight", 0, "configured `WEIGHT`")
	flags.StringArrayVar(&validator.Sources, "source", nil, "retrieval source or provider `NAME`; repeat it for each")
	flags.StringVar(&validator.JudgeVersion, "judge-version", "", "`VERSION` of the judge")
	flags.StringVar(&validator.PeerAddress, "peer-address", "", "`HOST:PORT` at which validators reach it")
	flags.StringVar(&validator.ApiAddress, "api-address", "", "`HOST:PORT` at which clients reach it")
	for _, name := range []string{"key", "output"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func newSimulateMemberCommand(app *console.Application) *cobra.Command {
	var directory string
	var isForced bool
	var accepted client.AcceptedLosses
	var memberPaths []string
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
			if edit.Members, err = readMemberFiles(memberPaths); err != nil {
				return err
			}
			flags := console.ClusterFlags{ConfigPath: deployment.GetClientConfigPath(), Timeout: defaultHandoverTimeout}
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				return simulateChange(ctx, app, cluster, deployment, edit, isForced, accepted)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "`DIRECTORY` of 'declog dev' or 'declog init'")
	flags.StringArrayVar(&memberPaths, "member", nil, memberFlagUsage)
	flags.IntVar(&edit.AddedCount, "add", 0, "`NUMBER` of validators to add")
	flags.StringArrayVar(&edit.Removed, "remove", nil, "remove the validator `NAME`")
	flags.StringArrayVar(&edit.Rotated, "rotate", nil, "give the validator `NAME` a new key")
	addForceFlag(command, &isForced)
	addAcceptedLossFlags(command, &accepted)
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	command.MarkFlagsOneRequired("add", "member", "remove", "rotate")
	return command
}

func simulateChange(ctx context.Context, app *console.Application, cluster *client.Client, deployment *devnet.Deployment, edit devnet.MembershipEdit, isForced bool, accepted client.AcceptedLosses) error {
	state, err := cluster.GetGovernance(ctx)
	if err != nil {
		return err
	}
	operations, err := deployment.PrepareMembershipChange(ctx, state.Log, edit, func(next *genesis.Log) error {
		return checkMembershipChange(ctx, app, cluster, state.Log, next, isForced, accepted.Rationales)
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
	return waitForHandover(ctx, app, cluster, decision.Configuration.GetEpoch(), accepted)
}
