package governance

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// ApplyChange is ApplyOperations, and checks that the result is the configuration that the change names.
func (s State) ApplyChange(change *pb.ConfigurationChange) (State, error) {
	if err := checkSequence(change.GetSequence(), s.Log.Sequence+1); err != nil {
		return s, err
	}
	next, err := s.ApplyOperations(change.GetOperations()...)
	if err != nil {
		return s, err
	}
	if digest := next.Log.GetDigest(); !bytes.Equal(digest[:], change.GetConfigurationDigest()) {
		return s, fmt.Errorf("operations give configuration digest %s, but configuration_digest is %.32x", digest, change.GetConfigurationDigest())
	}
	return next, nil
}

// ApplyOperations returns the state after all operations. Its configuration is not installed yet.
func (s State) ApplyOperations(operations ...*pb.Operation) (State, error) {
	return s.applyOperations(operations, false)
}

// PreviewOperations is ApplyOperations for a change whose profiles are still to be added. With another byzantine_count,
// the result has no profile, because the thresholds of the current ones are invalid for it.
func (s State) PreviewOperations(operations ...*pb.Operation) (State, error) {
	return s.applyOperations(operations, true)
}

func (s State) applyOperations(operations []*pb.Operation, isPreview bool) (State, error) {
	if len(operations) == 0 {
		return s, errors.New("configuration change has no operation")
	}
	if slices.ContainsFunc(operations[1:], func(operation *pb.Operation) bool { return operation.GetSetProtocolVersion() != 0 }) {
		return s, errors.New("set_protocol_version must be the first operation")
	}
	if len(operations) > 1 && findFinalization(operations) != nil {
		return s, errors.New("finalize_version must be the only operation")
	}
	e := &editor{current: s.Log, Configuration: proto.CloneOf(s.Log.Configuration), suspensions: slices.Clone(s.Suspensions)}
	e.keepOneProfilePerDomain(s.Log)
	for index, operation := range operations {
		if err := e.applyOperation(operation); err != nil {
			return s, fmt.Errorf("operation %d: %w", index+1, err)
		}
	}
	if !slices.ContainsFunc(e.Clients, func(client *pb.Client) bool { return slices.Contains(client.GetRoles(), pb.Role_ROLE_OPERATOR) }) {
		return s, errors.New("no client with ROLE_OPERATOR would remain to submit governance actions")
	}
	if isPreview && int(e.ByzantineCount) != s.Log.ByzantineCount {
		e.Profiles = nil
	}
	log, err := e.deriveLog(operations)
	if err != nil {
		return s, err
	}
	for _, client := range e.Clients {
		// Otherwise a canary that is signed but not yet decided could commit.
		if s.Log.FindClient(client.GetName()).HasRole(pb.Role_ROLE_CANARY) && !slices.Contains(client.GetRoles(), pb.Role_ROLE_CANARY) {
			return s, fmt.Errorf("client %q would lose ROLE_CANARY; revoke it instead", client.GetName())
		}
	}
	for index, operation := range operations {
		if err := checkResult(s.Log, log, operation); err != nil {
			return s, fmt.Errorf("operation %d: %w", index+1, err)
		}
	}
	s.Log, s.Suspensions = log, e.suspensions
	return s, nil
}

// checkResult makes the checks of one operation that depend on the others.
func checkResult(previous, log *genesis.Log, operation *pb.Operation) error {
	if change := operation.GetSetOperators(); change != nil {
		return previous.CheckOperatorProofs(change)
	}
	if profile := operation.GetInstallProfile(); profile != nil {
		if digest := signing.HashProfile(profile); log.FindProfile(digest[:]) == nil {
			return fmt.Errorf("profile of domain %q was measured for another policy, other judge versions or another quarantine", profile.GetDomain())
		}
	}
	return cmp.Or(checkGroupMembers(previous, log, operation.GetSetClientGroup()), log.CheckAttestors(operation.GetSetPolicy()))
}

// editor holds a configuration and the suspensions while operations change them.
type editor struct {
	*pb.Configuration
	suspensions []*pb.SuspensionRecord
	// current is the configuration before the operations.
	current *genesis.Log
	// members is the next committee, or nil if the current one continues.
	members *pb.MembershipChange
}

func (e *editor) deriveLog(operations []*pb.Operation) (*genesis.Log, error) {
	if !slices.ContainsFunc(operations, verify.EndsEpoch) {
		return e.current.Derive(e.Configuration)
	}
	return e.current.DeriveEpoch(e.Configuration, e.members.GetMembers())
}

// keepOneProfilePerDomain prefers the profile in use. Genesis may also list outdated ones.
func (e *editor) keepOneProfilePerDomain(log *genesis.Log) {
	var profiles []*pb.Profile
	for _, profile := range e.Profiles {
		if rule := log.FindDomain(profile.GetDomain()).Rule; rule != nil {
			profile = rule.Profile
		}
		profiles = setNamed(profiles, profile, (*pb.Profile).GetDomain)
	}
	e.Profiles = profiles
}

func (e *editor) applyOperation(operation *pb.Operation) (err error) {
	switch body := operation.GetBody().(type) {
	case *pb.Operation_SetPolicy:
		e.Policies = setNamed(e.Policies, body.SetPolicy, (*pb.Policy).GetDomain)
	case *pb.Operation_InstallProfile:
		e.Profiles = setNamed(e.Profiles, body.InstallProfile, (*pb.Profile).GetDomain)
		e.endObservation(body.InstallProfile.GetDomain())
	case *pb.Operation_StartObservation:
		e.startObservation(body.StartObservation)
	case *pb.Operation_EndObservation:
		err = e.checkObserved(body.EndObservation)
		e.endObservation(body.EndObservation)
	case *pb.Operation_DrawSample:
		err = e.checkSampleDraw(body.DrawSample)
	case *pb.Operation_RegisterClient:
		e.Clients = setNamed(e.Clients, proto.CloneOf(body.RegisterClient), (*pb.Client).GetName)
	case *pb.Operation_RevokeClient:
		e.Clients, err = removeNamed(e.Clients, "client", body.RevokeClient, (*pb.Client).GetName)
	case *pb.Operation_ScopeClient:
		index := findNamed(e.Clients, body.ScopeClient.GetClient(), (*pb.Client).GetName)
		if index < 0 {
			return fmt.Errorf("client %q is not registered", body.ScopeClient.GetClient())
		}
		e.Clients[index].Resources = body.ScopeClient.GetResources()
	case *pb.Operation_RegisterAttestor:
		e.Attestors = setNamed(e.Attestors, body.RegisterAttestor, (*pb.Attestor).GetName)
	case *pb.Operation_RevokeAttestor:
		e.Attestors, err = removeNamed(e.Attestors, "attestor", body.RevokeAttestor, (*pb.Attestor).GetName)
	case *pb.Operation_RegisterTeam:
		e.ReviewerTeams = setNamed(e.ReviewerTeams, body.RegisterTeam, (*pb.ReviewerTeam).GetName)
	case *pb.Operation_RevokeTeam:
		e.ReviewerTeams, err = removeNamed(e.ReviewerTeams, "team", body.RevokeTeam, (*pb.ReviewerTeam).GetName)
	case *pb.Operation_AddEmergencyAction:
		err = e.addEmergencyAction(body.AddEmergencyAction)
	case *pb.Operation_RemoveEmergencyAction:
		err = e.removeEmergencyAction(body.RemoveEmergencyAction)
	case *pb.Operation_SetClientGroup:
		e.ClientGroups = setNamed(e.ClientGroups, body.SetClientGroup, (*pb.ClientGroup).GetName)
	case *pb.Operation_RemoveClientGroup:
		e.ClientGroups, err = removeNamed(e.ClientGroups, "client group", body.RemoveClientGroup, (*pb.ClientGroup).GetName)
	case *pb.Operation_PlaceHold:
		e.LegalHolds = setNamed(e.LegalHolds, body.PlaceHold, (*pb.LegalHold).GetName)
	case *pb.Operation_ReleaseHold:
		e.LegalHolds, err = removeNamed(e.LegalHolds, "legal hold", body.ReleaseHold, (*pb.LegalHold).GetName)
	case *pb.Operation_SetExemptions:
		e.setExemptions(body.SetExemptions)
	case *pb.Operation_Quarantine:
		err = e.setQuarantined(body.Quarantine, true)
	case *pb.Operation_Release:
		err = e.setQuarantined(body.Release, false)
	case *pb.Operation_SetJudgeVersion:
		err = e.setJudgeVersion(body.SetJudgeVersion)
	case *pb.Operation_Resume:
		index := slices.IndexFunc(e.suspensions, func(record *pb.SuspensionRecord) bool { return proto.Equal(record, body.Resume) })
		if index < 0 {
			return fmt.Errorf("domain %q is not suspended by entry %d", body.Resume.GetDomain(), body.Resume.GetEntryIndex())
		}
		e.suspensions = slices.Delete(e.suspensions, index, index+1)
	case *pb.Operation_SetOperators:
		e.Operators = &pb.OperatorSet{Threshold: body.SetOperators.GetThreshold()}
		for _, member := range body.SetOperators.GetMembers() {
			e.Operators.Members = append(e.Operators.Members, cmp.Or(member.GetOperator(), &pb.Operator{}))
		}
	case *pb.Operation_SetMembership:
		if len(body.SetMembership.GetMembers()) == 0 {
			return errors.New("set_membership has no validator")
		}
		e.members, e.Validators, e.ByzantineCount = body.SetMembership, nil, body.SetMembership.GetByzantineCount()
		for _, member := range e.members.GetMembers() {
			e.Validators = append(e.Validators, proto.CloneOf(cmp.Or(member.GetValidator(), &pb.Validator{})))
		}
	case *pb.Operation_SetProtocolVersion:
		err = e.upgradeProtocol(body.SetProtocolVersion)
	case *pb.Operation_FinalizeVersion:
		err = e.finalizeVersion(body.FinalizeVersion)
	case *pb.Operation_SetParameters:
		err = e.setParameters(body.SetParameters)
	default:
		err = errors.New("operation is empty or of an unknown kind")
	}
	return err
}

func (e *editor) setQuarantined(name string, isQuarantined bool) error {
	var isFound, isChanged bool
	for _, validator := range e.Validators {
		if validator.GetName() == name || validator.GetLineage() == name {
			isFound, isChanged = true, isChanged || validator.GetQuarantined() != isQuarantined
			validator.Quarantined = isQuarantined
		}
	}
	switch {
	case !isFound:
		return fmt.Errorf("no validator or lineage is named %q", name)
	case isChanged:
		return nil
	case isQuarantined:
		return fmt.Errorf("%q is already quarantined", name)
	default:
		return fmt.Errorf("%q is not quarantined", name)
	}
}

func (e *editor) setJudgeVersion(version *pb.JudgeVersion) error {
	if length := len(version.GetVersion()); length == 0 || length > genesis.MaxNameLength {
		return fmt.Errorf("judge version has %d bytes, expected 1 to %d", length, genesis.MaxNameLength)
	}
	if findNamed(e.Validators, version.GetLineage(), (*pb.Validator).GetLineage) < 0 {
		return fmt.Errorf("no lineage is named %q", version.GetLineage())
	}
	for _, validator := range e.Validators {
		if validator.GetLineage() == version.GetLineage() {
			validator.JudgeVersion = version.GetVersion()
		}
	}
	return nil
}

func findNamed[T any](values []T, name string, getName func(T) string) int {
	return slices.IndexFunc(values, func(value T) bool { return getName(value) == name })
}

// setNamed replaces the element that has the name of value, or appends value.
func setNamed[T any](values []T, value T, getName func(T) string) []T {
	if index := findNamed(values, getName(value), getName); index >= 0 {
		values[index] = value
		return values
	}
	return append(values, value)
}

func removeNamed[T any](values []T, kind, name string, getName func(T) string) ([]T, error) {
	index := findNamed(values, name, getName)
	if index < 0 {
		return nil, fmt.Errorf("%s %q is not registered", kind, name)
	}
	return slices.Delete(values, index, index+1), nil
}
