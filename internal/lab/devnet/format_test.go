package devnet

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/safety"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestOnlyAClusterWithoutAnyStateOfItsLogIsFormatted(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	d := require.Value(Create(t.Context(), Options{Directory: t.TempDir(), ValidatorCount: 4}))
	for fileLogID, expectedCount := range map[signing.Digest]int{d.Log.ID: 0, {1}: 1} {
		var configs []node.Config
		for index := range d.Log.Validators {
			configs = append(configs, require.Value(node.ReadConfig(d.GetNodeConfigPath(index))))
			require.NoError(t, os.RemoveAll(configs[index].GetWatermarkDirectory()))
		}
		require.Value(safety.Create(configs[3].LocateSafetyFile(vfs.Default, fileLogID, d.Log.Validators[3].GetName()), d.Log, safety.NewState(d.Log)))
		require.NoError(t, d.FormatValidators())
		for index, config := range configs {
			if paths := config.ListBlankSafetyFiles(require.Value(signing.ReadKeyFile(config.KeyFile))); len(paths) != expectedCount {
				t.Errorf("validator %d has the blank files %q with a safety file of log %s, expected %d", index, paths, fileLogID, expectedCount)
			}
		}
	}
}

func TestSimulationThatIsReinstalledFromCopiesBeginsNoLogUnlessFormatted(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster, _ := startTestCluster(ctx, t, 4, require.Value(scenario.Load(errorFreeScenarioPath)))
	readConfig := func(dataDirectory string) node.Config {
		return require.Value(node.ReadConfig(filepath.Join(filepath.Dir(dataDirectory), nodeConfigFile)))
	}
	restartCluster(t, cluster, func(dataDirectory string) error {
		config := readConfig(dataDirectory)
		for _, entry := range require.Value(os.ReadDir(filepath.Dir(dataDirectory))) {
			if entry.IsDir() {
				require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(dataDirectory), entry.Name())))
			}
		}
		path := require.Value(config.CreateBlankSafetyFile(require.Value(signing.ReadKeyFile(config.KeyFile))))
		require.NoError(t, os.WriteFile(path+".copy", nil, 0o600))
		return os.Rename(path+".copy", path)
	})
	waitForUnreadyCause(ctx, t, cluster, "0 validators with a safety file confirm")
	restartCluster(t, cluster, func(dataDirectory string) error {
		_, err := node.Format(readConfig(dataDirectory))
		return err
	})
	require.NoError(t, cluster.WaitUntilReady(ctx))
}
