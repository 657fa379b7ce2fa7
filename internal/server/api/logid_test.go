package api_test

import (
	"net/http"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestProbeOfPreflightGetsTheLogID(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodHead, "https://"+cluster.client.GetEndpoints()[0], nil))
	response, err := newHTTPClient(t, newTLSConfig(genesistest.ClientName), true).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if actual, expected := response.Header.Get(rpc.LogIDHeader), cluster.client.GetLatestEpoch().ID.String(); actual != expected {
		t.Errorf("%s is %q, expected %q", rpc.LogIDHeader, actual, expected)
	}
	if actual := response.Header.Get(rpc.ProtocolVersionHeader); actual != "6" {
		t.Errorf("%s is %q, expected 6", rpc.ProtocolVersionHeader, actual)
	}
}
