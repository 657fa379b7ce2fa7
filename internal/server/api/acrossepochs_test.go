package api_test

import (
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestWaitingCallIsAnsweredByTheNextEpoch(t *testing.T) {
	t.Parallel()
	const transitionTimeout, waitMs = 3 * time.Second, 30_000
	c := startCluster(t, 4)
	var calls sync.WaitGroup
	defer calls.Wait()
	for protocol, options := range map[string][]connect.ClientOption{"Connect": nil, "gRPC": {connect.WithGRPC()}} {
		service := connectWithoutRetries(t, genesistest.ClientName, c.endpoints[0], options...)
		require.Value(service.GetStatus(c.ctx, &pb.GetStatusRequest{})) // It opens the connection.
		calls.Go(func() {
			startedAt := time.Now()
			request := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: 1}, WaitMs: waitMs}
			response, err := service.GetDecision(c.ctx, request)
			if err != nil && time.Since(startedAt) >= transitionTimeout { // A slow machine may end the wait.
				service = connectAs(t, genesistest.ClientName, c.endpoints[0], options...)
				response, err = service.GetDecision(c.ctx, request)
			}
			if certificate := response.GetCertificate(); certificate.GetEntry().GetEpoch() != 2 {
				t.Errorf("%s: the entry is {%v} and the error %v, expected one of epoch 2", protocol, certificate.GetEntry(), err)
			}
		})
	}
	operation := &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: &pb.Parameters{CooldownMs: 86_400_000}}}
	draft := require.Value(require.Value(c.client.GetGovernance(c.ctx)).DraftChange("test", operation))
	require.Value(c.client.SubmitAction(c.ctx, c.SignAction(draft.GetAction(), "operator-0", "operator-2")))
	require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
}
