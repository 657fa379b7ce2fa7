package governcmd

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// operatorFlags are the flags of a configuration change that concern the operators.
type operatorFlags struct {
	paths, removed []string
	threshold      uint32
}

func (f *operatorFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.paths, "operator", nil, "add an operator or replace its key, from this `FILE` of 'declog governance prepare-operator'")
	flags.StringArrayVar(&f.removed, "remove-operator", nil, "remove the operator `NAME`")
	flags.Uint32Var(&f.threshold, "operator-threshold", 0, "number `m` of operators that must sign from then on")
}

// listOperations returns the operation that replaces the operators, or none.
func (f *operatorFlags) listOperations(flags *pflag.FlagSet, current *genesis.Log) ([]*pb.Operation, error) {
	if len(f.paths)+len(f.removed) == 0 && !flags.Changed("operator-threshold") {
		return nil, nil
	}
	members := make([]*pb.ProvenOperator, len(f.paths))
	for index, path := range f.paths {
		members[index] = &pb.ProvenOperator{}
		if err := textfile.ReadMessage(path, members[index]); err != nil {
			return nil, fmt.Errorf("--operator: %w", err)
		}
	}
	change, err := governance.EditOperators(current, members, f.removed)
	if err != nil {
		return nil, err
	}
	if flags.Changed("operator-threshold") {
		change.Threshold = f.threshold
	}
	return []*pb.Operation{{Body: &pb.Operation_SetOperators{SetOperators: change}}}, nil
}

func newPrepareOperatorCommand(app *console.Application) *cobra.Command {
	var genesisPath, keyPath, outputPath string
	command := &cobra.Command{
		Use:     "prepare-operator NAME --genesis G --key K --output FILE",
		Short:   "Prove possession of a new operator key, offline",
		Long:    "The owner of the key runs it. The current operators pass the file to apply or draft with --operator.",
		Example: "  declog governance prepare-operator security --genesis genesis.json --key operator.key --output operator.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			log, err := genesis.ReadFile(genesisPath)
			if err != nil {
				return err
			}
			key, err := keystore.Open(command.Context(), keyPath)
			if err != nil {
				return err
			}
			member, err := signing.SignWithKey(command.Context(), key, func(signer signing.Signer) *pb.ProvenOperator {
				return genesis.ProveOperatorKey(log.ID, &pb.Operator{Name: arguments[0], PublicKey: key.GetPublicKey()}, signer)
			})
			if err != nil {
				return err
			}
			if err := textfile.WriteMessage(outputPath, member, 0o644); err != nil || !app.JSONOutput {
				return err
			}
			return app.PrintJSON(member)
		},
	}
	flags := command.Flags()
	flags.StringVar(&genesisPath, "genesis", "", "genesis `FILE` of the log")
	flags.StringVar(&keyPath, "key", "", "the new operator key's `FILE`")
	flags.StringVar(&outputPath, "output", "", "`FILE` to write; it holds no secret")
	for _, name := range []string{"genesis", "key", "output"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
