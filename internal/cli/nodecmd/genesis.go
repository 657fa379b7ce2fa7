package nodecmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// genesisFlags describe a new log, apart from its validators.
type genesisFlags struct {
	name, outputPath                          string
	operators, admins, attestors, policyPaths []string
	operatorThreshold, byzantineCount         uint32
	parameters                                []string
	extraDomains, observedDomains             []string
}

func NewGenesisCommand(app *console.Application) *cobra.Command {
	var f genesisFlags
	command := &cobra.Command{
		Use:   "genesis MEMBER.json... --operator NAME=KEY... --admin NAME=KEY --output FILE",
		Short: "Assemble the genesis of a new log from public keys",
		Long: `Each validator's host writes its MEMBER.json with 'declog keygen' and 'declog member prepare', without --genesis.
KEY is a public key as keygen prints it. No private key leaves its host. A domain escalates everything until it is calibrated or observed.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, memberPaths []string) (err error) {
			if err := console.CheckValidatorCount("MEMBER.json", len(memberPaths)); err != nil {
				return err
			}
			if f.byzantineCount, err = console.SelectByzantineCount(command.Flags(), len(memberPaths)); err != nil {
				return err
			}
			if !command.Flags().Changed("operator-threshold") {
				f.operatorThreshold = uint32(len(f.operators)/2 + 1)
			}
			log, err := f.assembleGenesis(memberPaths)
			if err != nil {
				return err
			}
			if err := errors.Join(log.CheckLeaderTimeout(), calibration.CheckCommittee(log.Configuration)); err != nil {
				return err
			}
			if _, err := os.Lstat(f.outputPath); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s exists; a genesis cannot be generated again, so choose another --output", f.outputPath)
			}
			if err := genesis.WriteFile(f.outputPath, log.Genesis); err != nil {
				return err
			}
			if app.JSONOutput {
				result := map[string]any{"log_id": log.ID.String(), "genesis": f.outputPath}
				if zones := console.SummarizeZones(log); len(zones) > 0 {
					result["zones"] = zones
				}
				return app.PrintJSON(result)
			}
			app.PrintText("log %s; %d of %d operators sign", log.ID, f.operatorThreshold, len(f.operators))
			app.ReportProfiles(log)
			if len(policy.ListZones(log.Validators)) == 0 {
				app.PrintText("no validator has a zone, so the loss of a quarter of the hosts can stop commits; see 'declog member prepare --zone'")
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.outputPath, "output", "", "`FILE` to write; it holds no secret")
	flags.StringVar(&f.name, "name", "declog", "`NAME` of the log")
	flags.StringArrayVar(&f.operators, "operator", nil, "`NAME=KEY` of an operator, who signs governance actions; repeat it for each")
	flags.Uint32Var(&f.operatorThreshold, "operator-threshold", 0, "number `m` of operators that must sign (default a majority)")
	flags.StringArrayVar(&f.parameters, "parameter", nil, console.ParameterUsage)
	flags.StringArrayVar(&f.admins, "admin", nil, "`NAME=KEY` of a client with all roles; 'declog governance' registers the others")
	flags.StringArrayVar(&f.attestors, "attestor", nil, "`NAME=KEY` of an attestor; the shipped policies need "+strings.Join(domains.ListTrustedAttestors(domains.ListPolicies()), ", "))
	flags.StringArrayVar(&f.policyPaths, "policy", nil, "policy `FILE` of a domain; repeat it for each (default the shipped policies)")
	flags.StringSliceVar(&f.extraDomains, "extra-domains", nil, "`NAMES` of further shipped policies: "+strings.Join(domains.ListExtraDomains(), ", "))
	flags.StringSliceVar(&f.observedDomains, "observe", nil, console.ObserveUsage)
	flags.Uint32("byzantine", 0, console.ByzantineUsage)
	for _, name := range []string{"output", "operator", "admin"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (f *genesisFlags) assembleGenesis(memberPaths []string) (*genesis.Log, error) {
	validators, err := readFounders(memberPaths)
	if err != nil {
		return nil, err
	}
	configuration := &pb.Configuration{
		Validators: validators, ByzantineCount: f.byzantineCount, Parameters: genesis.NewDefaultParameters(),
		Operators: &pb.OperatorSet{Threshold: f.operatorThreshold}, ProtocolVersion: signing.ConfigurationVersion, ObservedDomains: f.observedDomains,
	}
	configuration.Parameters.BlockIntervalMs = genesis.DedicatedBlockIntervalMs
	if err := console.AssignParameters(configuration.Parameters, f.parameters); err != nil {
		return nil, err
	}
	allRoles := []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER, pb.Role_ROLE_OPERATOR, pb.Role_ROLE_EXECUTOR, pb.Role_ROLE_GATEWAY}
	var errs [3]error
	configuration.Operators.Members, errs[0] = parseNamedKeys(f.operators, func(name string, key []byte) *pb.Operator {
		return &pb.Operator{Name: name, PublicKey: key}
	})
	configuration.Clients, errs[1] = parseNamedKeys(f.admins, func(name string, key []byte) *pb.Client {
		return &pb.Client{Name: name, PublicKey: key, Roles: allRoles}
	})
	configuration.Attestors, errs[2] = parseNamedKeys(f.attestors, func(name string, key []byte) *pb.Attestor {
		return &pb.Attestor{Name: name, PublicKey: key}
	})
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	if len(f.policyPaths) == 0 {
		configuration.Policies = domains.ListPolicies()
	}
	extraPolicies, err := domains.ListExtraPolicies(f.extraDomains...)
	if err != nil {
		return nil, err
	}
	configuration.Policies = append(configuration.Policies, extraPolicies...)
	for _, path := range f.policyPaths {
		source := &pb.Policy{}
		if err := textfile.ReadMessage(path, source); err != nil {
			return nil, err
		}
		if err := genesis.CheckNewPolicy(source); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		configuration.Policies = append(configuration.Policies, source)
	}
	return genesis.New(&pb.Genesis{
		Version: signing.FormatVersion, Name: f.name, CreatedAtMs: time.Now().UnixMilli(), Configuration: configuration, ProvesWaivers: true,
	}, signing.Ed25519Verifier{})
}

func readFounders(paths []string) ([]*pb.Validator, error) {
	var validators []*pb.Validator
	for _, path := range paths {
		member := &pb.Member{}
		if err := textfile.ReadMessage(path, member); err != nil {
			return nil, err
		}
		if err := genesis.VerifyFounder(member); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		validator := member.GetValidator()
		if validator.GetJudgeVersion() == "" {
			return nil, fmt.Errorf("%s: judge_version is empty, expected the version that the validator's agent reports", path)
		}
		addresses := []string{validator.GetPeerAddress(), validator.GetApiAddress()}
		for index, other := range validators {
			if slices.Contains(addresses, other.GetPeerAddress()) || slices.Contains(addresses, other.GetApiAddress()) {
				return nil, fmt.Errorf("%s: one of the addresses %q is also in %s", path, addresses, paths[index])
			}
		}
		validators = append(validators, validator)
	}
	return validators, nil
}

func parseNamedKeys[T any](values []string, build func(name string, key []byte) T) ([]T, error) {
	var parsed []T
	for _, value := range values {
		name, key, err := console.ParseNamedKey(value)
		if err != nil {
			return nil, err
		}
		parsed = append(parsed, build(name, key))
	}
	return parsed, nil
}
