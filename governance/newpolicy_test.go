package governance

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOnlyAStoredPolicyMaySetContinueInOutage(t *testing.T) {
	source := proto.CloneOf(fixture.Log.Configuration.GetPolicies()[0])
	source.ContinueInOutage = true
	operation, state := &pb.Operation{Body: &pb.Operation_SetPolicy{SetPolicy: source}}, State{Log: fixture.Log}
	_, err := state.DraftChange("", operation)
	require.ErrorContains(t, err, "sets continue_in_outage")

	stored := require.Value(state.ApplyOperations(proto.CloneOf(operation)))
	revocation := &pb.Operation{Body: &pb.Operation_RevokeAttestor{RevokeAttestor: fixture.Log.Configuration.GetAttestors()[0].GetName()}}
	require.NoError(t, stored.CheckNewState(require.Value(stored.ApplyOperations(revocation))))
	source.Revision++
	require.ErrorContains(t, stored.CheckNewState(require.Value(stored.ApplyOperations(operation))), "sets continue_in_outage")
}

func TestNewPolicyNeedsSingleUseForAnAttestedApproval(t *testing.T) {
	source := &pb.Policy{Domain: "dns", Obligations: []*pb.Obligation{{Name: "approved", ItemKind: "approval", Attestors: []string{"approval-service"}}}}
	require.ErrorContains(t, genesis.CheckNewPolicy(source), `obligation "approved" of domain "dns" needs single_use`)
	for _, shipped := range domains.ListPolicies() {
		require.NoError(t, genesis.CheckNewPolicy(shipped))
	}
}

func TestNewProfileMustStateItsDerivation(t *testing.T) {
	state, operation := State{Log: fixture.Log}, genesistest.ListProfileOperations(fixture.Log.Configuration)[0]
	checkDraft := func() error { return state.CheckNewAction(require.Value(state.DraftChange("", operation)).GetAction()) }
	require.NoError(t, checkDraft())
	for _, version := range []uint32{0, 2} {
		operation.GetInstallProfile().DerivationVersion = version
		require.ErrorContains(t, checkDraft(), fmt.Sprintf("derivation_version %d, expected 1; draft the action again", version))
	}
}

func TestNewDrawNeedsASecretHash(t *testing.T) {
	for size, isValid := range map[int]bool{0: false, 31: false, 32: true, 33: false} {
		draw := &pb.SampleDraw{Domain: "firewall", Size: 1, SecretHash: make([]byte, size)}
		operation := &pb.Operation{Body: &pb.Operation_DrawSample{DrawSample: draw}}
		change := &pb.ConfigurationChange{Operations: []*pb.Operation{operation}}
		if err := (State{Log: fixture.Log}).CheckNewAction(&pb.Action{Body: &pb.Action_Change{Change: change}}); isValid {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, fmt.Sprintf("secret_hash of %d bytes, expected 32; draft the action again", size))
		}
		if HasVersion6Field(operation) != (size > 0) {
			t.Errorf("with a secret_hash of %d bytes, HasVersion6Field is %t", size, size == 0)
		}
	}
}
