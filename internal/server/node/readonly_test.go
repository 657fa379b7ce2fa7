package node

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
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
	rotatedAddress := startEpochServer(t, genesistest.DeriveKey("rotated"), second.Log)
	for _, isReadOnly := range []bool{false, true} {
		n := &node{config: Config{IsReadOnly: isReadOnly}, key: first.ValidatorKeys[0], log: first.Log, nextEpochs: make(chan *genesis.Log, 1)}
		for address, isExpected := range map[string]bool{memberAddress: true, rotatedAddress: true, departedAddress: !isReadOnly} {
			if epoch := require.Value(n.fetchEpochs(context.Background(), address)).GetEpoch(); (epoch > genesis.Epoch) != isExpected {
				t.Errorf("with IsReadOnly = %t, fetchEpochs returned epoch %d; the server is a member: %t", isReadOnly, epoch, address != departedAddress)
			}
		}
		if n.handleEpochDelivery(second.Log, true); (len(n.nextEpochs) == 0) != isReadOnly {
			t.Errorf("with IsReadOnly = %t, a delivery offered %d epochs", isReadOnly, len(n.nextEpochs))
		}
		if n.handleEpochDelivery(second.Log, false); len(n.nextEpochs) == 0 {
			t.Errorf("with IsReadOnly = %t, a member's delivery offered no epoch", isReadOnly)
		}
	}
}

func TestReadOnlyNodeIgnoresAStoredEpochWithoutItsState(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(3, 4, 10)
	config := Config{Genesis: filepath.Join(t.TempDir(), "genesis.json"), DataDirectory: t.TempDir(), IsReadOnly: true}
	require.NoError(t, genesis.WriteFile(config.Genesis, first.Log.Genesis))
	require.NoError(t, storage.WriteEpochs(vfs.Default, config.DataDirectory, second.Log.ListEpochProofs()))
	var violation error
	if epoch := require.Value(loadEpochs(config, vfs.Default, slog.New(slog.DiscardHandler))).GetEpoch(); epoch != genesis.Epoch {
		violation = fmt.Errorf("the node starts in epoch %d, of which it has no snapshot", epoch)
	}
	require.NoError(t, violation)
}

func TestReadOnlyNodeTakesNoEpochFromAReplacedHost(t *testing.T) {
	// The replacement has the same name, and a new key.
	first := genesistest.New(4, signingtest.Verifier{}, func(g *pb.Genesis) { g.Configuration.Validators[3].Name = "validator-4" })
	second, _ := first.ReplaceValidator(3, 4, 10)
	if bytes.Equal(first.ValidatorKeys[3].GetPublicKey(), second.ValidatorKeys[3].GetPublicKey()) {
		t.Fatal("the replacement has the key of the replaced host")
	}
	n := &node{config: Config{IsReadOnly: true}, key: first.ValidatorKeys[0], log: first.Log}
	var violation error
	if epoch := require.Value(n.fetchEpochs(t.Context(), startEpochServer(t, first.ValidatorKeys[3], second.Log))).GetEpoch(); epoch != genesis.Epoch {
		violation = fmt.Errorf("fetchEpochs returned epoch %d from the replaced host", epoch)
	}
	require.NoError(t, violation)
}
