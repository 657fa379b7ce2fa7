package preflight

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestPeerPassesAfterAProbeThatTimedOut(t *testing.T) {
	require.SkipIfShort(t)
	fixture := genesistest.New(4, signingtest.Verifier{})
	var requestCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			<-request.Context().Done()
		}
	}))
	server.TLS, server.EnableHTTP2 = require.Value(identity.NewServerConfig(fixture.ValidatorKeys[1], func([]byte) error { return nil })), true
	server.StartTLS()
	defer server.Close()
	address, log := server.Listener.Addr().String(), fixture.Log
	log.Validators = log.Validators[:2]
	log.Validators[1].PeerAddress, log.Validators[1].ApiAddress = address, address

	results := checkPeers(t.Context(), &node.Identity{Log: log, Key: fixture.ValidatorKeys[0], Peers: []transport.Peer{{}, {Address: address}}}, 0)
	if results[0].Name != "peers" || results[0].Status != StatusPass {
		t.Errorf("the results are %v, expected the peer to pass", results)
	}
}
