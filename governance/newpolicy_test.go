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
