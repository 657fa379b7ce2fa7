package governance_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestRevokesAccess(t *testing.T) {
	register := func(name, keyName string, roles ...pb.Role) *pb.Operation {
		registered := &pb.Client{Name: name, PublicKey: genesistest.DeriveKey(keyName).GetPublicKey(), Roles: roles}
		return &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: registered}}
	}
	initial := governance.State{Log: genesistest.New(4, signing.Ed25519Verifier{}).Log}
	before := require.Value(initial.ApplyOperations(register("auditor", "first", pb.Role_ROLE_READER)))
	for description, test := range map[string]struct {
		operation *pb.Operation
		expected  bool
	}{
		"new client":    {register("other", "second", pb.Role_ROLE_READER), false},
		"added role":    {register("auditor", "first", pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER), false},
		"replaced role": {register("auditor", "first", pb.Role_ROLE_PROPOSER), true},
		"replaced key":  {register("auditor", "second", pb.Role_ROLE_READER), true},
	} {
		if actual := governance.RevokesAccess(before.Log, require.Value(before.ApplyOperations(test.operation)).Log); actual != test.expected {
			t.Errorf("%s: RevokesAccess is %t, expected %t", description, actual, test.expected)
		}
	}
}
