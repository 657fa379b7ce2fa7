package console

import (
	"fmt"

	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const ParameterUsage = "set a timeout or limit: `NAME=VALUE`, such as judge_timeout_ms=60000 or judge_timeout_ms=1m"

// ProtocolFlags describe the upgrade of the protocol version and changes of parameters.
type ProtocolFlags struct {
	isUpgrade, takesShippedPolicies bool
	assignments                     []string
}

func (f *ProtocolFlags) AddFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.isUpgrade, "upgrade", false,
		"move a log of release 0.1 to the current rules and default judge timeouts; see also --finalize-version")
	flags.BoolVar(&f.takesShippedPolicies, "shipped-policies", false, "replace each unedited policy of an earlier release with its current revision; needs --votes")
	flags.StringArrayVar(&f.assignments, "parameter", nil, ParameterUsage)
}

func (f *ProtocolFlags) ListOperations(app *Application, state governance.State) (operations []*pb.Operation, err error) {
	if f.isUpgrade {
		operations = state.ListUpgradeOperations()
	}
	revised := domains.ListRevisedPolicies(state.Log.Configuration.GetPolicies())
	if f.takesShippedPolicies && len(revised) == 0 {
		return nil, NewUsageError("--shipped-policies: no policy in force is an earlier revision of a shipped one")
	}
	for _, source := range revised {
		if f.takesShippedPolicies {
			operations = append(operations, &pb.Operation{Body: &pb.Operation_SetPolicy{SetPolicy: source}})
		} else if f.isUpgrade {
			fmt.Fprintf(app.Stderr, "This release ships revision %d of the policy of domain %q. Install it with --shipped-policies and new --votes.\n", source.GetRevision(), source.GetDomain())
		}
	}
	if len(f.assignments) == 0 {
		return operations, nil
	}
	changes := &pb.Parameters{}
	return append(operations, &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: changes}}), AssignParameters(changes, f.assignments)
}

func AssignParameters(parameters *pb.Parameters, assignments []string) error {
	for _, assignment := range assignments {
		name, value, err := SplitAssignment(assignment)
		if err == nil {
			err = genesis.SetParameter(parameters, name, value)
		}
		if err != nil {
			return NewUsageError("--parameter: %v", err)
		}
	}
	return nil
}
