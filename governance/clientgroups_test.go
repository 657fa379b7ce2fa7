package governance_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func setGroup(name string, weight, priority uint32, clients ...string) *pb.Operation {
	group := &pb.ClientGroup{Name: name, Clients: clients, Weight: weight, Priority: priority}
	return &pb.Operation{Body: &pb.Operation_SetClientGroup{SetClientGroup: group}}
}

func removeGroup(name string) *pb.Operation {
	return &pb.Operation{Body: &pb.Operation_RemoveClientGroup{RemoveClientGroup: name}}
}

func newStateWithGroup(fixture *genesistest.Fixture) governance.State {
	var operations []*pb.Operation
	for _, name := range []string{"team-a-1", "team-a-2", "team-b"} {
		client := &pb.Client{
			Name:      name,
			PublicKey: genesistest.DeriveKey(name).GetPublicKey(),
			Roles:     []pb.Role{pb.Role_ROLE_PROPOSER},
		}
		operations = append(operations, &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: client}})
	}
	state := governance.State{Log: fixture.Log}
	draft := require.Value(state.DraftChange("groups", append(operations, setGroup("a", 3, 1, "team-a-*"))...))
	state, _, err := state.Apply(fixture.SignAction(draft.GetAction(), "operator-0", "operator-1"), 0, 0)
	return require.Value(state, err)
}

func TestInvalidClientGroupIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	state := newStateWithGroup(genesistest.New(4, signing.Ed25519Verifier{}))
	for expected, operation := range map[string]*pb.Operation{
		"weight is 0, expected 1 to 1000":                setGroup("b", 0, 0, "team-b"),
		"priority is 10, expected 0 to 9":                setGroup("b", 1, 10, "team-b"),
		"clients is empty":                               setGroup("b", 1, 0),
		"group name":                                     setGroup("", 1, 0, "team-b"),
		`"team-*-1", expected a name or a prefix`:        setGroup("b", 1, 0, "team-*-1"),
		`"team-a-1" overlaps "team-a-*" of group "a"`:    setGroup("b", 1, 0, "team-a-1"),
		`"team-*" overlaps "team-a-*" of group "a"`:      setGroup("b", 1, 0, "team-*"),
		`"team-c", which matches no registered client`:   setGroup("b", 1, 0, "team-b", "team-c"),
		`client group "b" is not registered`:             removeGroup("b"),
		`"team-a-x", which matches no registered client`: setGroup("a", 1, 0, "team-a-x"),
	} {
		_, err := state.ApplyOperations(operation)
		require.ErrorContains(t, err, expected)
	}
}

func TestClientGroupOutlivesItsClientsUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	state := newStateWithGroup(genesistest.New(4, signing.Ed25519Verifier{}))
	if members := state.Log.ListGroupMembers(state.Log.Configuration.GetClientGroups()[0]); len(members) != 2 {
		t.Errorf("the members are %q, expected the two clients of team-a", members)
	}
	for _, name := range []string{"team-a-1", "team-a-2"} {
		state = require.Value(
			state.ApplyOperations(&pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: name}}),
		)
	}
	state = require.Value(state.ApplyOperations(setGroup("a", 5, 0, "team-a-*")))
	if groups := require.Value(
		state.ApplyOperations(removeGroup("a")),
	).Log.Configuration.GetClientGroups(); len(
		groups,
	) > 0 {
		t.Errorf("the groups are %v after the removal, expected none", groups)
	}
}

func TestOperatorsSignTheClientGroups(t *testing.T) {
	t.Parallel()
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	version := proto.CloneOf(newStateWithGroup(fixture).Log.Version)
	require.Value(fixture.Log.OpenVersion(version))
	forged := proto.CloneOf(version)
	forged.Configuration.ClientGroups[0].Priority++
	if _, err := fixture.Log.OpenVersion(forged); err == nil {
		t.Error("a configuration with another priority was opened, expected an error")
	}
}
