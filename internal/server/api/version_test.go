package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

func TestEarlierClientIsRefusedBeforeItsProposalIsAdmitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	// connectWithoutCompression has the options of the Go clients of all releases.
	connectWithoutCompression := func(options ...connect.ClientOption) declogv1connect.DecisionServiceClient {
		httpClient := newHTTPClient(t, newTLSConfig(genesistest.ClientName), true)
		return declogv1connect.NewDecisionServiceClient(
			httpClient,
			"https://"+c.endpoints[0],
			append(options, rpc.NewClientOptions(), retryOption)...)
	}
	logID := setHeader(rpc.LogIDHeader, c.Log.ID)
	request := require.Value(c.client.SignRequest(c.newRequest(0, workload.Valid), false))
	signed := request.GetSignedProposal()
	request.SignedProposal, request.Salt = c.SignProposal(signed.GetProposal(), signed.GetExpiresAtMs()), nil
	for _, test := range []struct {
		service      declogv1connect.DecisionServiceClient
		expectedText string
	}{
		{connectWithoutCompression(), "an earlier protocol version"},
		{connectWithoutCompression(setHeader(rpc.ProtocolVersionHeader, 4)), "protocol version 4"},
		{connectWithoutCompression(setHeader(rpc.ProtocolVersionHeader, "six")), "expected a number"},
	} {
		for _, err := range []error{
			getError(test.service.Submit(c.ctx, request)), getError(test.service.GetDecision(c.ctx, selectIndex(0))),
		} {
			requireCode(t, test.expectedText, err, connect.CodeInvalidArgument)
			require.ErrorContains(t, err, test.expectedText)
		}
		if status := require.Value(
			test.service.GetStatus(c.ctx, &pb.GetStatusRequest{}),
		); status.GetLogSize()+status.GetPendingProposals() > 0 {
			t.Errorf("a refused client has submitted a proposal: %v", status)
		}
	}
	// The fixture's profiles have fields of version 6, but the entry of a proposal without a salt has none.
	version5 := connectWithoutCompression(logID)
	require.ErrorContains(t, getError(version5.Submit(c.ctx, request)), "nothing was submitted")
	for _, service := range []declogv1connect.DecisionServiceClient{
		connectAs(t, genesistest.ClientName, c.endpoints[0]),
		connectAs(t, genesistest.ClientName, c.endpoints[0], connect.WithGRPC(), logID),
		connectWithoutCompression(setHeader("User-Agent", "curl/8.14.1")),
		connectWithoutCompression(setHeader(rpc.ProtocolVersionHeader, 100)),
	} {
		require.Value(service.Submit(c.ctx, request))
	}
	if page := require.Value(version5.ReadLog(c.ctx, &pb.ReadLogRequest{})); len(page.GetRange().GetEntries()) != 1 {
		t.Errorf("a client of version 5 reads %v, expected one entry", page.GetRange())
	}
	salted := require.Value(c.client.Submit(c.ctx, c.newRequest(1, workload.Valid)))
	require.ErrorContains(t, getError(version5.GetDecision(c.ctx, selectIndex(salted.Index))), "upgrade the client")
}
