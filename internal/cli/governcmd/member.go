package governcmd

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	defaultHandoverTimeout = 10 * time.Minute
)

func NewMemberCommand(app *console.Application, simulateCommand *cobra.Command) *cobra.Command {
	return console.NewParentCommand("member", "Add, replace or remove validators, or rotate their keys",
		`The owner of a new key runs prepare. Operators pass the file to 'declog governance' with --member, and name
departing validators with --remove-member. Keep those running until handover succeeds.`,
		newPrepareMemberCommand(app), newHandoverCommand(app), simulateCommand)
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
