package devnet

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestOnlyAClusterWithoutAnyStateOfItsLogGetsFirstStartMarkers(t *testing.T) {
	t.Parallel()
	d := require.Value(Create(t.Context(), Options{Directory: t.TempDir(), ValidatorCount: 4}))
	for watermarkLogID, expectedCount := range map[signing.Digest]int{d.Log.ID: 0, {1}: 1} {
		var configs []node.Config
		for index := range d.Log.Validators {
			configs = append(configs, require.Value(node.ReadConfig(d.GetNodeConfigPath(index))))
			require.NoError(t, os.RemoveAll(configs[index].GetWatermarkDirectory()))
		}
		require.NoError(t, archive.CreateWatermark(storage.NewObjectDirectory(vfs.Default, configs[3].GetWatermarkDirectory()), watermarkLogID, d.Log.Validators[3]))
		require.NoError(t, d.MarkFirstStartOfEmptyCluster())
		for index, config := range configs {
			if markers := config.ListFirstStartMarkers(); len(markers) != expectedCount {
				t.Errorf("validator %d has the markers %q with a watermark of log %s, expected %d", index, markers, watermarkLogID, expectedCount)
			}
		}
	}
}
