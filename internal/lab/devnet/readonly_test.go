package devnet

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// The restored validators get the proof that a running departed validator would give them, and first start without --read-only.
func TestBackupIsReadableAfterItHasEnteredALaterEpoch(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster, generator := startTestCluster(ctx, t, 4, require.Value(scenario.Load(errorFreeScenarioPath)))
	rotateKey := func(name string) {
		changeMembership(ctx, t, cluster, MembershipEdit{Rotated: []string{name}})
		require.NoError(t, os.Rename(cluster.deployment.getNodePath(name, nodeNextKeyFile), cluster.deployment.getNodePath(name, nodeKeyFile)))
	}
	rotateKey(cluster.nodes[0].Name) // The backup thus has a snapshot, and an entry after it.
	generated := require.Value(generator.Generate(0, workload.Options{}))
	require.Value(cluster.Client.Submit(ctx, client.Request{Change: generated.Change, Bundle: generated.Bundle}))
	restartCluster(t, cluster, func(directory string) error { return os.CopyFS(directory+".old", os.DirFS(directory)) })
	rotateKey(cluster.nodes[1].Name)
	restartCluster(t, cluster, func(directory string) error {
		require.NoError(t, os.Rename(filepath.Join(directory, "epochs"), filepath.Join(directory+".old", "epochs")))
		require.NoError(t, os.RemoveAll(directory))
		return os.Rename(directory+".old", directory)
	})
	time.Sleep(2 * time.Second)
	restartCluster(t, cluster, func(string) error { return nil }, "--read-only")

	ctx, cancel = context.WithTimeout(t.Context(), 45*time.Second) // On busy CPUs, the setup alone can take a minute.
	defer cancel()
	reader := require.Value(client.Open(require.Value(client.ReadConfig(cluster.deployment.GetClientConfigPath()))))
	defer reader.Close()
	removeLaterPin(ctx, t, cluster.deployment, reader)
	for index := range uint64(2) {
		require.Value(reader.GetFullCertificate(ctx, require.Value(reader.GetByIndex(ctx, index))))
	}
}
