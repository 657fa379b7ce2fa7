package devnet

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestBackupWithoutWatermarksContinuesAfterTheStepThatStatusNames(t *testing.T) {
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

	restartCluster(t, cluster, func(directory string) error { return os.RemoveAll(filepath.Join(directory, "..", "watermarks")) })
	for validator := 0; validator < validatorCount; time.Sleep(20 * time.Millisecond) {
		require.NoError(t, ctx.Err())
		status, _ := cluster.Client.GetStatus(ctx, validator)
		if cause := status.GetUnreadyCause(); strings.Contains(cause, "first-start in its watermark_directory") && strings.Contains(cause, "backup") {
			validator++
		}
	}

	restartCluster(t, cluster, func(directory string) error {
		watermarkDirectory := filepath.Join(directory, "..", "watermarks")
		require.NoError(t, os.MkdirAll(watermarkDirectory, 0o700))
		return os.WriteFile(filepath.Join(watermarkDirectory, "first-start"), nil, 0o600)
	})
	require.NoError(t, cluster.Client.CheckHistory(ctx, receipt))
	if index := submitChange(1).GetEntry().GetIndex(); index != 1 {
		t.Errorf("the entry after the restore has index %d, expected 1", index)
	}
}
