package genesis_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestEpochStoreKeepsTheLatestEpoch(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(0, 4, 10)
	third, _ := second.ReplaceValidator(1, 5, 20)
	directory := t.TempDir()
	genesisPath := filepath.Join(directory, "genesis.json")
	require.NoError(t, genesis.WriteFile(genesisPath, first.Log.Genesis))
	for _, step := range []struct {
		saved    *genesistest.Fixture
		expected uint64
	}{{first, 1}, {third, 3}, {second, 3}} {
		_, store, err := genesis.ReadLatestEpoch(genesisPath)
		require.NoError(t, err)
		require.NoError(t, store.SaveProofs(step.saved.Log))
		if log, _, err := genesis.ReadLatestEpoch(genesisPath); err != nil || log.GetEpoch() != step.expected {
			t.Fatalf("after saving epoch %d, error is %v, expected epoch %d", step.saved.Log.GetEpoch(), err, step.expected)
		}
	}

	paths := require.Value(filepath.Glob(filepath.Join(directory, "epochs-*", "*")))
	for name, content := range map[string][]byte{"empty": nil, "earlier": require.Value(os.ReadFile(paths[0]))} {
		require.NoError(t, os.WriteFile(paths[1], content, 0o600))
		if _, _, err := genesis.ReadLatestEpoch(genesisPath); err == nil {
			t.Errorf("an %s proof is accepted", name)
		}
	}
}
