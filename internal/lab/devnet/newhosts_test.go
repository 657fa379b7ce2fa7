package devnet

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestBackupWithoutSafetyFilesContinuesAfterTheStepThatStatusNames(t *testing.T) {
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
	receipt := submitChange(0)
	waitUntilAllHaveVoted(ctx, t, cluster, receipt)

	restartCluster(t, cluster, func(directory string) error { return os.RemoveAll(filepath.Join(directory, "..", "watermarks")) })
	waitForUnreadyCause(ctx, t, cluster, "declog format")

	forged := proto.CloneOf(receipt)
	forged.Checkpoint.Header.Checkpoint.LogSize = 0
	restartCluster(t, cluster, func(directory string) error {
		_, err := node.Format(readConfigOfData(directory))
		require.ErrorContains(t, err, "has signed")
		require.ErrorContains(t, formatFromData(nil)(directory), "--receipt must name")
		require.ErrorContains(t, formatFromData(forged)(directory), "the receipt is invalid")
		return formatFromData(receipt)(directory)
	})
	require.NoError(t, cluster.WaitUntilReady(ctx))
	require.ErrorContains(t, formatFromData(receipt)(cluster.GetDataDirectory(0)), "another process may be using")
	require.NoError(t, cluster.Client.CheckHistory(ctx, receipt))
	if index := submitChange(1).GetEntry().GetIndex(); index != 1 {
		t.Errorf("the entry after the restore has index %d, expected 1", index)
	}
}
