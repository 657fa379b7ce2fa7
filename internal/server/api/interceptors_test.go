package api

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// searchRequest names its procedure, as a request in a handler does.
type searchRequest struct{ connect.AnyRequest }

func (searchRequest) Spec() connect.Spec {
	return connect.Spec{Procedure: declogv1connect.DecisionServiceSearchProcedure}
}

func newSearchHandler(response *pb.SearchResponse) connect.UnaryFunc {
	return func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		return connect.NewResponse(response), nil
	}
}

func TestSearchChecksAccessAgainBeforeItAnswers(t *testing.T) {
	ctx := context.WithValue(t.Context(), callerKey{}, caller{
		lease:       require.Value(newLimiter(usage{requestCount: 1, byteCount: 100}).acquireLease("reader", 0, nil)),
		checkAccess: func(context.Context) error { return newError(connect.CodePermissionDenied, "client is revoked") },
	})
	handler := new(readBarrier).wrapHandler(newSearchHandler(&pb.SearchResponse{}))
	if _, err := handler(ctx, searchRequest{connect.NewRequest(&pb.SearchRequest{})}); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("error is %v, expected permission_denied", err)
	}
}

func TestSearchResultsCarryEpochProofs(t *testing.T) {
	fixture, _ := genesistest.New(4, signing.Ed25519Verifier{}).ReplaceValidator(0, 4, 0)
	checkpoint := &pb.QuorumCertificate{Header: &pb.BlockHeader{Epoch: 2}}
	response := &pb.SearchResponse{Certificates: []*pb.Certificate{{Checkpoint: checkpoint}, {Checkpoint: checkpoint}}}
	require.Value(attachEpochs(fixture.Log)(newSearchHandler(response))(t.Context(), connect.NewRequest(&pb.SearchRequest{})))
	for index, certificate := range response.GetCertificates() {
		if count := len(certificate.GetEpochs()); count != 1 {
			t.Errorf("certificate %d has %d epoch proofs, expected 1", index, count)
		}
	}
}
