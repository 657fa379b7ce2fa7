package nodecmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

type successorCommand struct {
	*console.Application
	cluster                             console.ClusterFlags
	genesisPath, outputPath             string
	receiptPaths, keyPaths, memberPaths []string
	allowsUnprovenOperators             bool
}

func NewSuccessorCommand(app *console.Application) *cobra.Command {
	s := &successorCommand{Application: app}
	command := &cobra.Command{
		Use:   "successor {--config FILE | --genesis FILE} --receipt FILE... --output FILE [--key FILE]...",
		Short: "Write or sign the genesis of a log that succeeds one that lost entries",
		Long: `The successor has the old log's configuration and a new log ID. It inherits no authorization, and its domains start suspended.
If the output exists, the command checks that it is the genesis that these arguments give, and adds the signatures.
So each operator repeats the command with its own key. docs/operations/successor.md has the procedure.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if s.genesisPath != "" {
				return app.RunWithVerifier(s.genesisPath, func(verifier *verify.Verifier) error {
					return s.writeSuccessor(command.Context(), verifier, governance.State{Log: verifier.GetLatestEpoch().GetRoot()})
				})
			}
			return s.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				state, err := cluster.GetBackupGovernance(ctx)
				if err != nil {
					return fmt.Errorf("read the old log's configuration: %w", err)
				}
				return s.writeSuccessor(ctx, cluster.GetVerifier(), state)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&s.cluster.ConfigPath, "config", "", "client configuration `FILE` of the old log, whose validators run with --read-only")
	flags.DurationVar(&s.cluster.Timeout, "timeout", console.DefaultReadTimeout, "how long to retry and wait")
	flags.StringVar(&s.genesisPath, "genesis", "", "genesis `FILE` of the old log, if no validator has its data")
	flags.StringArrayVar(&s.receiptPaths, "receipt", nil, "certificate `FILE` of the old log; give those of its latest entry, decision and governance action")
	flags.BoolVar(&s.allowsUnprovenOperators, "allow-unproven-operators", false, "continue although no receipt names a configuration of the latest epoch")
	flags.StringVar(&s.outputPath, "output", "", "genesis `FILE` to write, or to check and sign")
	flags.StringArrayVar(&s.keyPaths, "key", nil, "key `FILE` of an operator of the old log; repeat it for each")
	flags.StringArrayVar(&s.memberPaths, "member", nil, "`MEMBER.json` that updates the validator with its name, whose key or host is lost")
	command.MarkFlagsOneRequired("config", "genesis")
	command.MarkFlagsMutuallyExclusive("config", "genesis")
	for _, name := range []string{"receipt", "output"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// writeSuccessor takes the latest state that has survived in full.
func (s *successorCommand) writeSuccessor(ctx context.Context, verifier *verify.Verifier, surviving governance.State) error {
	predecessor, err := s.readReceipts(verifier, surviving)
	if err != nil {
		return err
	}
	stored := &pb.Genesis{}
	err = textfile.ReadMessage(s.outputPath, stored)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		stored.CreatedAtMs = time.Now().UnixMilli()
	} else if err != nil {
		return err
	}
	source, err := s.buildGenesis(predecessor, stored.GetCreatedAtMs())
	if err != nil {
		return err
	}
	if source.Predecessor.Signatures = slices.Clone(stored.GetPredecessor().GetSignatures()); !isNew && !proto.Equal(source, stored) {
		return fmt.Errorf("%s is not the successor that this configuration, --receipt and --member give; use those of its author, or another --output", s.outputPath)
	}
	for _, path := range s.keyPaths {
		if len(source.GetPredecessor().GetSignatures()) >= int(source.GetConfiguration().GetOperators().GetThreshold()) {
			break // A further signature would change the log ID.
		}
		key, err := keystore.Open(ctx, path)
		if err != nil {
			return err
		}
		sign := func(signer signing.KeySigner) error { return genesis.SignSuccessor(source, signer) }
		if err := signing.UseKey(ctx, key, sign); err != nil {
			return fmt.Errorf("--key %s: %w", path, err)
		}
	}
	log, err := genesis.New(source, signing.Ed25519Verifier{})
	if err != nil && !errors.Is(err, genesis.ErrUnsignedSuccessor) {
		return err
	}
	if !proto.Equal(source, stored) {
		if err := genesis.WriteFile(s.outputPath, source); err != nil {
			return err
		}
	}
	return s.printResult(source, log, predecessor.listWarnings())
}

func (s *successorCommand) readReceipts(verifier *verify.Verifier, surviving governance.State) (*predecessorState, error) {
	predecessor := newPredecessorState(surviving)
	for _, path := range s.receiptPaths {
		receipt, err := verify.ReadCertificateFile(path)
		if err != nil {
			return nil, err
		}
		decision, err := verifier.VerifyCertificate(receipt)
		if err == nil {
			err = predecessor.addReceipt(decision, receipt.GetCheckpoint().GetHeader().GetCheckpoint())
		}
		if err != nil {
			return nil, fmt.Errorf("--receipt %s is invalid: %w", path, err)
		}
	}
	predecessor.latestEpoch = verifier.GetLatestEpoch()
	if err := predecessor.checkOperators(); err != nil && !s.allowsUnprovenOperators {
		return nil, fmt.Errorf("%w; add --receipt for the latest decision and the latest governance action, or --allow-unproven-operators if nobody has one", err)
	}
	return predecessor, nil
}

func (s *successorCommand) buildGenesis(predecessor *predecessorState, createdAtMs int64) (*pb.Genesis, error) {
	members, err := readFounders(s.memberPaths)
	if err != nil {
		return nil, err
	}
	configuration, err := predecessor.buildConfiguration(members)
	if err != nil {
		return nil, err
	}
	return predecessor.surviving.Log.BuildSuccessor(configuration, predecessor.checkpoint, createdAtMs), nil
}

// printResult takes a nil log if signatures are missing.
func (s *successorCommand) printResult(source *pb.Genesis, log *genesis.Log, warnings []string) error {
	predecessor := source.GetPredecessor()
	missingCount := int(source.GetConfiguration().GetOperators().GetThreshold()) - len(predecessor.GetSignatures())
	var operatorNames []string
	for _, operator := range source.GetConfiguration().GetOperators().GetMembers() {
		operatorNames = append(operatorNames, operator.GetName())
	}
	for _, warning := range warnings {
		fmt.Fprintln(s.Stderr, "declog: warning:", console.EscapeText(warning))
	}
	if s.JSONOutput {
		result := map[string]any{"genesis": s.outputPath, "missing_signatures": missingCount, "operators": operatorNames, "warnings": warnings}
		if log != nil {
			result["log_id"] = log.ID.String()
		}
		return s.PrintJSON(result)
	}
	s.PrintText("successor of log %x after %d entries", predecessor.GetLogId(), predecessor.GetLogSize())
	s.PrintText("operators: %d of %q", source.GetConfiguration().GetOperators().GetThreshold(), operatorNames)
	s.PrintText("not inherited: redactions, and whatever the lost entries held")
	if log == nil {
		s.PrintText("incomplete: %d more of the operators must repeat this command with --key", missingCount)
	} else {
		s.PrintText("complete: log %s; its domains start suspended", log.ID)
	}
	return nil
}
