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
	if _, err := handler(ctx, namedRequest{procedure: declogv1connect.DecisionServiceSearchProcedure}); connect.CodeOf(err) != connect.CodePermissionDenied {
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

// namedRequest names its procedure, as a request in a handler does.
type namedRequest struct {
	connect.AnyRequest
	procedure string
}

func (r namedRequest) Spec() connect.Spec { return connect.Spec{Procedure: r.procedure} }

func TestClientThatIsRevokedDuringAReadGetsNeitherResponseNorError(t *testing.T) {
	for _, procedure := range []string{declogv1connect.DecisionServiceGetEvidenceProcedure, declogv1connect.DecisionServiceGetRationaleProcedure} {
		for _, handlerErr := range []error{nil, newError(connect.CodeInvalidArgument, "item has 7 bytes")} {
			var accessErr error
			ctx := context.WithValue(t.Context(), callerKey{}, caller{
				lease:       require.Value(newLimiter(usage{requestCount: 1, byteCount: 100}).acquireLease("reader", 0, nil)),
				checkAccess: func(context.Context) error { return accessErr },
			})
			handler := new(readBarrier).wrapHandler(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
				accessErr = newError(connect.CodePermissionDenied, "client is revoked")
				return connect.NewResponse(&pb.GetEvidenceResponse{}), handlerErr
			})
			if _, err := handler(ctx, namedRequest{procedure: procedure}); connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("%s: error is %v, expected permission_denied", procedure, err)
			}
		}
	}
}
