package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// startEpochServer returns the address of a server that answers each request with the proofs of log.
func startEpochServer(t *testing.T, key signing.PrivateKey, log *genesis.Log) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/proto")
		_, _ = response.Write(signing.Marshal(&pb.EpochChain{Proofs: log.ListEpochProofs()}))
	}))
	server.EnableHTTP2, server.TLS = true, require.Value(identity.NewServerConfig(key, func([]byte) error { return nil }))
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestReadOnlyNodeTakesNoEpochFromADepartedValidator(t *testing.T) {
	first := genesistest.New(4, signingtest.Verifier{})
	second, _ := first.ReplaceValidator(3, 4, 10)
	memberAddress, departedAddress := startEpochServer(t, first.ValidatorKeys[1], second.Log), startEpochServer(t, first.ValidatorKeys[3], second.Log)
	for _, isReadOnly := range []bool{false, true} {
		n := &node{config: Config{IsReadOnly: isReadOnly}, key: first.ValidatorKeys[0], log: first.Log, nextEpochs: make(chan *genesis.Log, 1)}
		for address, isExpected := range map[string]bool{memberAddress: true, departedAddress: !isReadOnly} {
			if epoch := require.Value(n.fetchEpochs(context.Background(), address)).GetEpoch(); (epoch > genesis.Epoch) != isExpected {
				t.Errorf("with IsReadOnly = %t, fetchEpochs returned epoch %d; the server is a member: %t", isReadOnly, epoch, address == memberAddress)
			}
		}
		if n.handleEpochDelivery(second.Log); (len(n.nextEpochs) == 0) != isReadOnly {
			t.Errorf("with IsReadOnly = %t, a delivery offered %d epochs", isReadOnly, len(n.nextEpochs))
		}
	}
}
