package genesis_test

import (
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestWeakClientKeyIsRefusedAtLoadOrAtUse(t *testing.T) {
	// With the identity point as both key and R, and S = 0, the verification equation holds for every message.
	signature := append([]byte{1}, make([]byte, signing.SignatureSize-1)...)
	source, path := proto.CloneOf(genesistest.New(4, signing.Ed25519Verifier{}).Log.Genesis), filepath.Join(t.TempDir(), "genesis.json")
	client := source.GetConfiguration().GetClients()[0]
	client.PublicKey = signature[:32]
	require.NoError(t, genesis.WriteFile(path, source))

	_, err := genesis.ReadFile(path)
	require.ErrorContains(t, err, "prime order")
	log, _, err := genesis.ReadLatestEpoch(path)
	require.NoError(t, err)
	_, err = log.Derive(source.GetConfiguration())
	require.ErrorContains(t, err, "prime order")
	for _, count := range []int{1, 8} {
		claims := slices.Repeat([]signing.Claim{{Key: log.FindClient(client.GetName()).Key, Signature: signature}}, count)
		if slices.Contains(log.Committee.Verifier.Verify(claims...), true) {
			t.Errorf("in a batch of %d, a signature verifies under a key of small order", count)
		}
	}
}
