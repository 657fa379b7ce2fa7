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
	"github.com/pilgrim-cloud/declog/signing"
)

func TestStorageIsReportedBeforeTheDecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.setJudgeLatency(t, 120_000)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	message := require.Value(c.client.SignRequest(c.newRequest(0, workload.Valid), false))
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	_, err := service.Submit(rpc.RequestProgress(ctx, func(progress rpc.Progress) {
		if progress == rpc.ProgressStored {
			cancel()
		}
	}), message)
	requireCode(t, "a call that the report of its storage cancels", err, connect.CodeCanceled)
	proposalID := signing.HashProposal(message.GetSignedProposal().GetProposal())
	// An epoch change would drop the proposal, so no lookup may promise its decision.
	for _, isBeforeSubmit := range []bool{false, true} {
		request := selectProposal(proposalID[:])
		request.BeforeSubmit = isBeforeSubmit
		if response := require.Value(service.GetDecision(c.ctx, request)); response.GetState() != pb.ProposalState_PROPOSAL_STATE_ORDERED || !response.GetEvidenceStored() {
			t.Errorf("response with before_submit = %t is %v, expected the state ORDERED and evidence_stored", isBeforeSubmit, response)
		}
	}
}
