package devnet

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// TestBackupAndRestore follows the manual with the default layout, in which the archive is in the data directory.
func TestBackupAndRestore(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const validatorCount = 4
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster, generator := startTestCluster(ctx, t, validatorCount, require.Value(scenario.Load(errorFreeScenarioPath)))
	submitChange := func(number uint64) *pb.Certificate {
		generated := require.Value(generator.Generate(number, workload.Options{}))
		return require.Value(cluster.Client.Submit(ctx, client.Request{Change: generated.Change, Bundle: generated.Bundle})).Certificate
	}
	restartAfter := func(change func(dataDirectory string) error, flags ...string) {
		restartCluster(t, cluster, change, flags...)
	}
	saveAs := func(suffix string) func(string) error {
		return func(directory string) error { return os.CopyFS(directory+suffix, os.DirFS(directory)) }
	}
	restoreFrom := func(suffix string) func(string) error {
		return func(directory string) error {
			require.NoError(t, os.RemoveAll(directory))
			return os.CopyFS(directory, os.DirFS(directory+suffix))
		}
	}
	checkHistory := func(receipt *pb.Certificate, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return cluster.Client.CheckHistory(ctx, receipt)
	}

	first, refusalCount := submitChange(0), 0
	restartAfter(saveAs(".old"))
	second := submitChange(1)
	waitUntilAllHaveVoted(ctx, t, cluster, second)
	restartAfter(saveAs(".latest"))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	minHeight := require.Value(cluster.Client.GetStatus(ctx, 0)).GetHeight() + 3
	waitForEachStatus(ctx, t, cluster, func(status *pb.GetStatusResponse) bool { return status.GetHeight() >= minHeight })

	moveAway := func(directory string) error { return os.Rename(directory, directory+".current") }
	for _, lose := range []func(string) error{moveAway, restoreFrom(".old")} {
		restartAfter(lose)
		waitForUnreadyCause(ctx, t, cluster, "it waits for a validator that has the rest")
	}

	restartAfter(func(directory string) error {
		require.NoError(t, restoreFrom(".old")(directory))
		require.ErrorContains(t, formatFromData(second)(directory), "the receipt covers 2 entries")
		if err := formatFromData(first)(directory); err != nil && strings.Contains(err.Error(), "the safety file has epoch 1 and 2 entries") {
			refusalCount++
		}
		return nil
	}, "--read-only")
	if refusalCount != validatorCount {
		t.Errorf("%d validators refused old data with an old receipt, expected all", refusalCount)
	}
	cluster.Client.Close() // It has pinned an entry after the backup.
	cluster.Client = openClient(t, cluster.deployment, false)
	require.NoError(t, checkHistory(first, time.Minute))
	require.Value(cluster.Client.GetFullCertificate(ctx, require.Value(cluster.Client.GetByIndex(ctx, 0))))
	require.ErrorContains(t, checkHistory(second, time.Second), "not shown to continue the 2 entries")

	// The cluster has certified empty blocks since the latest backup.
	restartAfter(func(directory string) error {
		require.NoError(t, restoreFrom(".latest")(directory))
		require.ErrorContains(t, formatFromData(second)(directory), "the safety file has the certificate of block")
		return restoreFrom(".current")(directory)
	})
	if third := submitChange(2); third.GetEntry().GetIndex() != 2 {
		t.Errorf("the entry after the restore has index %d, expected 2", third.GetEntry().GetIndex())
	}
	require.NoError(t, checkHistory(second, time.Minute))

	restartAfter(func(directory string) error {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "..", "watermarks")))
		return os.RemoveAll(directory)
	})
	waitForUnreadyCause(ctx, t, cluster, "it has no intact safety file")

	// To a client without a pin, only a saved receipt reveals that the operators formatted validators that had signed.
	cluster.Client = openClient(t, cluster.deployment, false)
	restartAfter(func(directory string) error {
		_, err := node.Format(readConfigOfData(directory))
		return err
	})
	receipts := []*pb.Certificate{submitChange(10), submitChange(11), submitChange(12)}
	require.ErrorContains(t, checkHistory(second, time.Second), "not shown to continue the 2 entries")

	// The second history has more entries than a receipt of the first. The end of the epoch moves them from the blocks to the snapshot.
	cluster.Client.Close() // It has pinned the first history.
	cluster.Client = openClient(t, cluster.deployment, false)
	for _, endsEpoch := range []bool{false, true} {
		if endsEpoch {
			require.NoError(t, EndEpoch(ctx, cluster.Client, cluster.deployment.GetClientConfigPath()))
			waitForEachStatus(ctx, t, cluster, func(status *pb.GetStatusResponse) bool { return status.GetEpoch() == 2 })
			receipts = append(receipts, submitChange(13))
		}
		waitUntilAllHaveVoted(ctx, t, cluster, receipts[len(receipts)-1])
		restartAfter(func(directory string) error {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, "..", "watermarks")))
			require.ErrorContains(t, formatFromData(second)(directory), "does not begin with the receipt's 2 entries")
			for _, receipt := range receipts {
				require.NoError(t, formatFromData(receipt)(directory))
			}
			return nil
		})
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}
}

func TestBackupIsReadableAfterAKeyRotation(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const validatorCount = 4
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster, generator := startTestCluster(ctx, t, validatorCount, require.Value(scenario.Load(errorFreeScenarioPath)))
	generated := require.Value(generator.Generate(0, workload.Options{}))
	require.Value(cluster.Client.Submit(ctx, client.Request{Change: generated.Change, Bundle: generated.Bundle}))
	restartCluster(t, cluster, func(directory string) error { return os.CopyFS(directory+".old", os.DirFS(directory)) })
	d, name := cluster.deployment, cluster.nodes[0].Name
	changeMembership(ctx, t, cluster, MembershipEdit{Rotated: []string{name}})
	require.NoError(t, os.Rename(d.getNodePath(name, nodeNextKeyFile), d.getNodePath(name, nodeKeyFile)))
	restartCluster(t, cluster, func(directory string) error {
		require.NoError(t, os.RemoveAll(directory))
		return os.Rename(directory+".old", directory)
	}, "--read-only")

	for ; ; time.Sleep(20 * time.Millisecond) {
		require.NoError(t, ctx.Err())
		if status, _ := cluster.Client.GetStatus(ctx, 0); status.GetLogSize() > 0 {
			break
		}
	}
	// cluster.Client has verified an entry after the backup.
	reader, entryCount := require.Value(client.Open(require.Value(client.ReadConfig(d.GetClientConfigPath())))), 0
	defer reader.Close()
	removeLaterPin(ctx, t, d, reader)
	for decision, err := range reader.ReadLog(ctx, 0) {
		require.NoError(t, err)
		require.Value(reader.GetFullCertificate(ctx, require.Value(reader.GetByIndex(ctx, decision.Index))))
		entryCount++
	}
	if entryCount != 1 {
		t.Errorf("ReadLog yielded %d entries, expected 1", entryCount)
	}

	// A client with only genesis learns the rotated key from the validator that has it.
	_, err := openClient(t, d, false).GetStatus(ctx, 0)
	require.NoError(t, err)
	// A peer must not learn the later epoch, because it would leave that of the backup.
	peerKey := require.Value(signing.ReadKeyFile(d.getNodePath(cluster.nodes[1].Name, nodeKeyFile)))
	if epoch := require.Value(discovery.FetchEpochs(ctx, peerKey, d.Log.Validators[0].GetApiAddress(), d.Log)).GetEpoch(); epoch != 1 {
		t.Errorf("a peer received epoch %d, expected 1", epoch)
	}
}

// restartCluster stops all validators, calls change on each data directory, and starts them with flags.
func restartCluster(t *testing.T, cluster *Cluster, change func(dataDirectory string) error, flags ...string) {
	for validator := range cluster.nodes {
		require.NoError(t, cluster.getProcess(validator).terminate())
	}
	for validator := range cluster.nodes {
		require.NoError(t, change(cluster.GetDataDirectory(validator)))
		argv := cluster.nodes[validator].Argv
		cluster.nodes[validator].Argv = slices.Concat(argv, flags)
		require.NoError(t, cluster.Restart(validator))
		cluster.nodes[validator].Argv = argv
	}
}

func readConfigOfData(dataDirectory string) node.Config {
	return require.Value(node.ReadConfig(filepath.Join(dataDirectory, "..", nodeConfigFile)))
}

func formatFromData(receipt *pb.Certificate) func(dataDirectory string) error {
	return func(dataDirectory string) error {
		_, err := node.FormatFromData(readConfigOfData(dataDirectory), receipt)
		return err
	}
}

// waitForEachStatus polls one validator after another until its status isExpected.
func waitForEachStatus(ctx context.Context, t *testing.T, cluster *Cluster, isExpected func(*pb.GetStatusResponse) bool) {
	t.Helper()
	for validator := 0; validator < len(cluster.nodes); time.Sleep(20 * time.Millisecond) {
		require.NoError(t, ctx.Err())
		if status, _ := cluster.Client.GetStatus(ctx, validator); isExpected(status) {
			validator++
		}
	}
}

func waitForUnreadyCause(ctx context.Context, t *testing.T, cluster *Cluster, expectedText string) {
	t.Helper()
	waitForEachStatus(ctx, t, cluster, func(status *pb.GetStatusResponse) bool {
		if status.GetReady() {
			t.Fatalf("%s is ready, expected the cause %q", status.GetValidator(), expectedText)
		}
		return strings.Contains(status.GetUnreadyCause(), expectedText)
	})
}

// waitUntilAllHaveVoted waits until each data directory has the receipt's entries. A receipt proves that only of a quorum.
func waitUntilAllHaveVoted(ctx context.Context, t *testing.T, cluster *Cluster, receipt *pb.Certificate) {
	t.Helper()
	waitForEachStatus(ctx, t, cluster, func(status *pb.GetStatusResponse) bool {
		return status.GetHeight() > receipt.GetCheckpoint().GetHeader().GetHeight()
	})
}
