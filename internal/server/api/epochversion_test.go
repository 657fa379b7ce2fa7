package api

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestSubmissionIsRefusedUnlessTheEpochCanOrderItAndItsClientVerifyIt(t *testing.T) {
	t.Parallel()
	log := &genesis.Log{Configuration: &pb.Configuration{MinVerifierVersion: 7}, Committee: &signing.Committee{}}
	handler := checkSubmissionVersion(log)(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		return nil, nil
	})
	call := func(clientVersion string, request connect.AnyRequest) error {
		request.Header().Set(rpc.ProtocolVersionHeader, clientVersion)
		_, err := handler(t.Context(), request)
		return err
	}
	for _, request := range []connect.AnyRequest{
		connect.NewRequest(&pb.SubmitRequest{}), connect.NewRequest(&pb.SubmitActionRequest{}),
		connect.NewRequest(&pb.SubmitClaimRequest{}),
	} {
		require.ErrorContains(t, call("6", request), "need a client of protocol version 7, and this one has version 6")
		require.NoError(t, call("7", request))
	}
	require.NoError(t, call("6", connect.NewRequest(&pb.GetEpochsRequest{})))
	claim := &pb.SubmitClaimRequest{SignedClaim: &pb.SignedClaim{Claim: &pb.Claim{Kind: 1000}}}
	require.ErrorContains(t, call("7", connect.NewRequest(claim)), "has a value that protocol version 6 lacks")
}
