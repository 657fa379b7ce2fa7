package api_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestStorageIsReportedBeforeTheDecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.setJudgeLatency(t, 120_000)
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	storeProposal := func(index uint64) (proposalID signing.Digest) {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		message := require.Value(c.client.SignRequest(c.newRequest(index, workload.Valid), false))
		_, err := service.Submit(rpc.RequestProgress(ctx, func(progress rpc.Progress) {
			if progress == rpc.ProgressStored {
				cancel()
			}
		}), message)
		requireCode(t, "a call that the report of its storage cancels", err, connect.CodeCanceled)
		return signing.HashProposal(message.GetSignedProposal().GetProposal())
	}
	requireState := func(proposalID signing.Digest, expected pb.ProposalState) {
		t.Helper()
		for _, isBeforeSubmit := range []bool{false, true} {
			request := selectProposal(proposalID[:])
			request.BeforeSubmit = isBeforeSubmit
			response := require.Value(service.GetDecision(c.ctx, request))
			if response.GetState() != expected || response.GetEvidenceStored() != (expected == pb.ProposalState_PROPOSAL_STATE_ORDERED) {
				t.Errorf("response with before_submit = %t is %v, expected the state %v", isBeforeSubmit, response, expected)
			}
		}
	}
	earlier := storeProposal(0)
	requireState(earlier, pb.ProposalState_PROPOSAL_STATE_STORED)
	c.orderParameterChange(t, service)
	requireState(storeProposal(1), pb.ProposalState_PROPOSAL_STATE_ORDERED) // The end of the epoch would drop it.
	requireState(earlier, pb.ProposalState_PROPOSAL_STATE_STORED)
}

// orderParameterChange returns once the validator has executed the change, which must wait for a pending proposal.
func (c *testCluster) orderParameterChange(t *testing.T, service declogv1connect.DecisionServiceClient) {
	operation := &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: &pb.Parameters{CooldownMs: 86_400_000}}}
	draft := require.Value(require.Value(c.client.GetGovernance(c.ctx)).DraftChange("test", operation))
	_, err := service.SubmitAction(c.ctx, &pb.SubmitActionRequest{SignedAction: c.SignAction(draft.GetAction(), "operator-0", "operator-2")})
	require.ErrorContains(t, err, "is in progress")
}
