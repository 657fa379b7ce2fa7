package governance

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ListUpgradeOperations returns the operations that move the log to signing.ConfigurationVersion. They raise the judge timeout
// and the decision deadline to their defaults, and each parameter that the new version requires to be higher.
func (s State) ListUpgradeOperations() []*pb.Operation {
	operations := []*pb.Operation{{Body: &pb.Operation_SetProtocolVersion{SetProtocolVersion: signing.ConfigurationVersion}}}
	changes, defaults := proto.CloneOf(s.Log.Parameters), genesis.NewDefaultParameters()
	changes.JudgeTimeoutMs = max(changes.JudgeTimeoutMs, defaults.JudgeTimeoutMs)
	changes.DecisionDeadlineMs = max(changes.DecisionDeadlineMs, defaults.DecisionDeadlineMs)
	genesis.RaiseDependentParameters(changes)
	for field, value := range s.Log.Parameters.ProtoReflect().Range {
		if changes.ProtoReflect().Get(field).Equal(value) {
			changes.ProtoReflect().Clear(field)
		}
	}
	if proto.Size(changes) == 0 {
		return operations
	}
	return append(operations, &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: changes}})
}

// upgradeProtocol converts the profiles in use, and drops the outdated ones.
func (e *editor) upgradeProtocol(version uint32) error {
	if !e.current.NeedsUpgrade() {
		return fmt.Errorf("the log already has protocol version %d", e.current.GetProtocolVersion())
	}
	if version != signing.ConfigurationVersion {
		return fmt.Errorf("set_protocol_version is %d, expected %d", version, signing.ConfigurationVersion)
	}
	e.ProtocolVersion, e.Profiles = version, nil
	for _, domain := range e.current.ListDomains() {
		if domain.Rule == nil {
			continue
		}
		profile, err := domain.Rule.UpgradeProfile()
		if err != nil {
			return err
		}
		e.Profiles = append(e.Profiles, profile)
	}
	return nil
}

func (e *editor) setParameters(changes *pb.Parameters) error {
	previous := proto.CloneOf(e.Parameters)
	if proto.Merge(e.Parameters, changes); proto.Equal(e.Parameters, previous) {
		return errors.New("set_parameters changes no parameter")
	}
	return nil
}

func describeParameters(changes *pb.Parameters) string {
	var assignments []string
	for _, parameter := range genesis.ListParameters(changes) {
		if parameter.Value != 0 {
			assignments = append(assignments, fmt.Sprintf("%s to %d", parameter.Name, parameter.Value))
		}
	}
	return fmt.Sprintf("End the epoch, and set %s.", strings.Join(assignments, ", "))
}
