package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

func TestOnlyAFullCertificateMayExceedTheSizeOfAReceipt(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog("a"), alterResponse(func(r *pb.GetDecisionResponse) {
		r.Certificate.Evidence = &pb.Evidence{Contents: [][]byte{make([]byte, 17<<20)}}
	}))
	service, request := c.pool.listEndpoints()[0].getService(), &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{}}
	require.ErrorContains(t, getError(service.GetDecision(t.Context(), request)), "response exceeds the limit")
	request.Full = true
	require.NoError(t, getError(service.GetDecision(t.Context(), request)))
}

func TestUnfinishedResponsesOfAnEndpointShareOneLimit(t *testing.T) {
	transport := poolTransport{chargedBytes: new(atomic.Int64)}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, declogv1connect.DecisionServiceSubmitProcedure, nil)
	var bodies []io.Closer
	readResponse := func(byteCount int64) error {
		body := transport.limitBody(request, io.NopCloser(readableConnection{}))
		bodies = append(bodies, body)
		return getError(io.CopyN(io.Discard, body, byteCount))
	}
	for range 8 {
		require.NoError(t, readResponse(8<<20))
	}
	require.ErrorContains(t, readResponse(8<<20), "unfinished responses exceed")
	require.NoError(t, readResponse(100<<10))
	for _, body := range bodies {
		require.NoError(t, body.Close())
	}
	require.NoError(t, readResponse(8<<20))
}
