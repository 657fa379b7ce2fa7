package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestEntryLeaseIsReadAsWrittenOrRefused(t *testing.T) {
	const required = "genesis = 'g'\nkey_file = 'k'\ndata_directory = 'd'\npeer_listen = ':1'\napi_listen = ':2'\n"
	for line, expectedSeconds := range map[string]int64{"": 300, "entry_lease_seconds = 1": 1, "entry_lease_seconds = 0": 0, "entry_lease_seconds = 301": 0} {
		path := filepath.Join(t.TempDir(), "node.toml")
		require.NoError(t, os.WriteFile(path, []byte(required+line), 0o600))
		if config, err := ReadConfig(path); expectedSeconds == 0 {
			require.ErrorContains(t, err, "expected 1 to 300")
		} else if err != nil || config.EntryLeaseSeconds != expectedSeconds {
			t.Errorf("%q gives %d s with error %v, expected %d s", line, config.EntryLeaseSeconds, err, expectedSeconds)
		}
	}
}
