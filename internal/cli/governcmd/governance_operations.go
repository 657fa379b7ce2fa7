package governcmd

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// operationFlag is a repeatable flag of which each value makes one operation.
type operationFlag struct {
	name, usage string
	parse       func(f *changeFlags, state governance.State, value string) (*pb.Operation, error)
}

// operationFlags is in the order in which the operations apply.
var operationFlags = []operationFlag{
	{"revoke-attestor", "revoke the attestor `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_RevokeAttestor{RevokeAttestor: name}}, nil
	}},
	{"register-attestor", "add an attestor or replace its key: `NAME=KEY`, with the key as keygen prints it", func(_ *changeFlags, state governance.State, value string) (*pb.Operation, error) {
		name, key, err := console.ParseNamedKey(value)
		registered := &pb.Attestor{Name: name, PublicKey: key, RestrictionScope: state.Log.FindAttestor(name).GetRestrictionScope()}
		return &pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: registered}}, err
	}},
	{"revoke-client", "revoke the client `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: name}}, nil
	}},
	{"register-client", "add a client or replace its key: `NAME=KEY`", (*changeFlags).parseClient},
	{"remove-client-group", "remove the group of clients `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_RemoveClientGroup{RemoveClientGroup: name}}, nil
	}},
	{"client-group", "add or replace a group of clients, from a `FILE` in the formats of --policy", parseClientGroup},
	{"revoke-team", "revoke the team of reviewers `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_RevokeTeam{RevokeTeam: name}}, nil
	}},
	{"register-team", "add or replace a team of reviewers, from a `FILE` in the formats of --policy", func(_ *changeFlags, _ governance.State, path string) (*pb.Operation, error) {
		team := &pb.ReviewerTeam{}
		return &pb.Operation{Body: &pb.Operation_RegisterTeam{RegisterTeam: team}}, textfile.ReadMessage(path, team)
	}},
	{"policy", "add or replace a domain's policy, from a `FILE` in JSON or, named *.txtpb, in protobuf text format", func(_ *changeFlags, _ governance.State, path string) (*pb.Operation, error) {
		source := &pb.Policy{}
		return &pb.Operation{Body: &pb.Operation_SetPolicy{SetPolicy: source}}, textfile.ReadMessage(path, source)
	}},
	{"exemptions", "replace the list of Terraform changes that need no decision, from a `FILE` in the formats of --policy", func(_ *changeFlags, _ governance.State, path string) (*pb.Operation, error) {
		list, err := pipeline.ReadExemptionsFile(path)
		return &pb.Operation{Body: &pb.Operation_SetExemptions{SetExemptions: list}}, err
	}},
	{"release", "end the quarantine of the validator or lineage `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_Release{Release: name}}, nil
	}},
	{"quarantine", "ignore the votes of the validator or lineage `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_Quarantine{Quarantine: name}}, nil
	}},
	{"judge-version", "switch a lineage's judges: `LINEAGE=VERSION`", func(_ *changeFlags, _ governance.State, value string) (*pb.Operation, error) {
		lineage, version, err := console.SplitAssignment(value)
		return &pb.Operation{Body: &pb.Operation_SetJudgeVersion{SetJudgeVersion: &pb.JudgeVersion{Lineage: lineage, Version: version}}}, err
	}},
	{"add-emergency-action", "state that `ACTION` deletes nothing, so that an emergency authorization can cover it",
		func(_ *changeFlags, _ governance.State, action string) (*pb.Operation, error) {
			return &pb.Operation{Body: &pb.Operation_AddEmergencyAction{AddEmergencyAction: action}}, nil
		}},
	{"remove-emergency-action", "undo --add-emergency-action for `ACTION`",
		func(_ *changeFlags, _ governance.State, action string) (*pb.Operation, error) {
			return &pb.Operation{Body: &pb.Operation_RemoveEmergencyAction{RemoveEmergencyAction: action}}, nil
		}},
	{"release-hold", "end the legal hold `NAME`", func(_ *changeFlags, _ governance.State, name string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_ReleaseHold{ReleaseHold: name}}, nil
	}},
	{"place-hold", "keep an entry and all later ones beyond the retention period: `NAME=INDEX`", func(_ *changeFlags, _ governance.State, value string) (*pb.Operation, error) {
		name, digits, _ := strings.Cut(value, "=")
		index, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			return nil, console.NewUsageError("--place-hold is %q, expected NAME=INDEX", value)
		}
		return &pb.Operation{Body: &pb.Operation_PlaceHold{PlaceHold: &pb.LegalHold{Name: name, FirstIndex: index}}}, nil
	}},
	{"end-observation", "stop observing `DOMAIN` without a profile, so that it escalates every proposal", func(_ *changeFlags, _ governance.State, domain string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_EndObservation{EndObservation: domain}}, nil
	}},
	{"observe", "observe `DOMAIN` until it gets a profile: judges vote, nothing commits, and gateways pass the calls", func(_ *changeFlags, _ governance.State, domain string) (*pb.Operation, error) {
		return &pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: domain}}, nil
	}},
	{"draw-sample", "add random observations to those that need a label: `DOMAIN=COUNT`", func(_ *changeFlags, _ governance.State, value string) (*pb.Operation, error) {
		domain, digits, _ := strings.Cut(value, "=")
		size, err := strconv.ParseUint(digits, 10, 32)
		if err != nil {
			return nil, console.NewUsageError("value is %q, expected DOMAIN=COUNT", value)
		}
		return &pb.Operation{Body: &pb.Operation_DrawSample{DrawSample: &pb.SampleDraw{Domain: domain, Size: uint32(size)}}}, nil
	}},
	{"resume", "end the suspension of `DOMAIN`", func(_ *changeFlags, state governance.State, domain string) (*pb.Operation, error) {
		if record := state.FindSuspension(domain); record != nil {
			return &pb.Operation{Body: &pb.Operation_Resume{Resume: record}}, nil
		}
		return nil, fmt.Errorf("domain %q is not suspended", domain)
	}},
}

// listOperations returns every operation except those that install profiles.
func (f *changeFlags) listOperations(state governance.State) ([]*pb.Operation, error) {
	if f.Changed("roles") && !f.Changed("register-client") {
		return nil, console.NewUsageError("--roles requires --register-client")
	}
	if count := len(f.listValues("exemptions")); count > 1 {
		return nil, console.NewUsageError("--exemptions is given %d times, expected one file with the complete list", count)
	}
	operations, err := f.members.listOperations(f.FlagSet, state.Log)
	if err != nil {
		return nil, err
	}
	for _, flag := range operationFlags {
		for _, value := range f.listValues(flag.name) {
			operation, err := flag.parse(f, state, value)
			if err != nil {
				return nil, fmt.Errorf("--%s: %w", flag.name, err)
			}
			operations = append(operations, operation)
		}
	}
	scopes := map[string]*pb.ClientScope{}
	for _, value := range f.listValues("scope") {
		name, pattern, err := console.SplitAssignment(value)
		if err != nil {
			return nil, err
		}
		if scopes[name] == nil {
			scopes[name] = &pb.ClientScope{Client: name}
			operations = append(operations, &pb.Operation{Body: &pb.Operation_ScopeClient{ScopeClient: scopes[name]}})
		}
		scopes[name].Resources = append(scopes[name].Resources, pattern)
	}
	if operations, err = f.addRestrictionScopes(state, operations); err != nil {
		return nil, err
	}
	replacement, err := f.operators.listOperations(f.FlagSet, state.Log)
	return append(operations, replacement...), err
}

// addRestrictionScopes sets each scope in the operation that registers its attestor, and adds that operation if there is none.
func (f *changeFlags) addRestrictionScopes(state governance.State, operations []*pb.Operation) ([]*pb.Operation, error) {
	scopes := map[string][]string{}
	for _, value := range f.listValues("restriction-scope") {
		name, pattern, isAssignment := strings.Cut(value, "=")
		if !isAssignment || name == "" {
			return nil, console.NewUsageError("--restriction-scope is %q, expected ATTESTOR=PATTERN", value)
		}
		index := slices.IndexFunc(operations, func(operation *pb.Operation) bool { return operation.GetRegisterAttestor().GetName() == name })
		if index < 0 {
			existing := state.Log.FindAttestor(name)
			if existing == nil || slices.Contains(f.listValues("revoke-attestor"), name) {
				return nil, fmt.Errorf("--restriction-scope: attestor %q is not registered", name)
			}
			registered := &pb.Attestor{Name: name, PublicKey: existing.GetPublicKey()}
			index, operations = len(operations), append(operations, &pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: registered}})
		}
		if pattern != "" {
			scopes[name] = append(scopes[name], pattern)
		}
		operations[index].GetRegisterAttestor().RestrictionScope = scopes[name]
	}
	return operations, nil
}

// parseClientGroup gives a group without a weight the weight 1.
func parseClientGroup(_ *changeFlags, _ governance.State, path string) (*pb.Operation, error) {
	group := &pb.ClientGroup{}
	err := textfile.ReadMessage(path, group)
	group.Weight = max(group.Weight, 1)
	return &pb.Operation{Body: &pb.Operation_SetClientGroup{SetClientGroup: group}}, err
}

// parseClient keeps the scope of an existing client, so that a key rotation widens nothing.
func (f *changeFlags) parseClient(state governance.State, value string) (*pb.Operation, error) {
	name, key, err := console.ParseNamedKey(value)
	if err != nil {
		return nil, err
	}
	registered := &pb.Client{Name: name, PublicKey: key, Roles: []pb.Role{pb.Role_ROLE_PROPOSER}}
	if existing := state.Log.FindClient(name); existing != nil {
		registered.Roles, registered.Resources = existing.Roles, existing.Resources
	}
	if f.Changed("roles") {
		registered.Roles = nil
	}
	for _, role := range f.roles {
		number := pb.Role_value["ROLE_"+strings.ToUpper(role)]
		if number == 0 {
			return nil, console.NewUsageError("--roles has %q, expected proposer, reader, executor, gateway, operator or canary", role)
		}
		registered.Roles = append(registered.Roles, pb.Role(number))
	}
	return &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: registered}}, nil
}
