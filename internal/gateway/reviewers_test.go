package gateway

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestApprovalByATeamForwardsTheRetry(t *testing.T) {
	f, key := newFixture(t), genesistest.DeriveKey("reviewer")
	gateway := f.startInstance()
	escalation := require.Value(f.admin.WaitByIndex(t.Context(), gateway.requireStatus(statusPending, escalatedCall).entry))
	team := &pb.ReviewerTeam{Name: "data", Threshold: 1, Resources: []string{"*"}, Reviewers: []*pb.Reviewer{{Name: "reviewer", PublicKey: key.GetPublicKey()}}}
	registration := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftChange("", &pb.Operation{Body: &pb.Operation_RegisterTeam{RegisterTeam: team}})
	})
	draft := require.Value(governance.State{Log: registration.Configuration}.DraftTeamResolutions("data", "", []*verify.Decision{escalation}, true))
	require.NoError(t, draft.Sign(key))
	approval := f.submitSignedAction(draft.Signed)
	requireEqual(t, gateway.requireStatus(statusForwarded, escalatedCall).entry, approval.Index)
	f.requireCounts(1, 1)
}
