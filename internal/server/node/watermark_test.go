package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestReadOnlyMarkerCountsOnlyForAnEmptyDataDirectory(t *testing.T) {
	// File modes do not restrict root, so the test replaces the access check.
	originalCheck := checkWriteAccess
	t.Cleanup(func() { checkWriteAccess = originalCheck })
	checkWriteAccess = func(string) error { return syscall.EROFS }
	for _, hasData := range []bool{false, true} {
		config := Config{KeyFile: filepath.Join(t.TempDir(), "validator.key"), DataDirectory: t.TempDir(), WatermarkDirectory: t.TempDir()}
		// os.Remove fails on a directory that is not empty.
		require.NoError(t, os.MkdirAll(filepath.Join(getDefaultWatermarkDirectory(config.KeyFile), "first-start", "child"), 0o700))
		if hasData {
			require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, "identity.0"), nil, 0o600))
		}
		n := &node{config: config, fileSystem: vfs.Default, log: &genesis.Log{}, logger: slog.New(slog.DiscardHandler)}
		_, err := n.openWatermarkDirectory()
		require.NoError(t, err)
		if hasWatermark := len(require.Value(os.ReadDir(config.WatermarkDirectory))) > 0; hasWatermark == hasData {
			t.Errorf("hasWatermark is %t with hasData %t", hasWatermark, hasData)
		}
	}
}
