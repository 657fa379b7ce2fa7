package devnet

import (
	"context"
	"math"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestHistorySurvivesTheLossOfDisksAndObjectStores destroys t validators and lets them rebuild. It then keeps only
// those and one other, so that each bundle needs every rebuilt shard.
func TestHistorySurvivesTheLossOfDisksAndObjectStores(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const validatorCount, lostCount, entryCount = 7, 2, 60
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	errorFree := require.Value(scenario.Load(errorFreeScenarioPath))
	errorFree.Archive.SegmentBytes = 64 << 10
	cluster, generator := startTestCluster(ctx, t, validatorCount, errorFree)

	var load errgroup.Group
	load.SetLimit(4)
	for number := range uint64(entryCount) {
		load.Go(func() error {
			generated, err := generator.Generate(number, workload.Options{})
			if err == nil {
				_, err = cluster.Client.Submit(ctx, client.Request{Change: generated.Change, Bundle: generated.Bundle})
			}
			return err
		})
	}
	require.NoError(t, load.Wait())
	waitUntilComplete := func(validator int) {
		for {
			status, err := cluster.Client.GetStatus(ctx, validator)
			if status.GetHistoryComplete() && status.GetLogSize() == entryCount && status.GetArchive().GetSealedLogSize() > entryCount/2 {
				return
			}
			if !clock.Sleep(ctx, statusPollInterval) {
				t.Fatalf("validator %d has the status {%v} and the error %v, expected a complete history of which half is sealed", validator, status, err)
			}
		}
	}
	readRationale := func(validator int, reference client.RationaleReference) error {
		_, err := cluster.Client.ListServices()[validator].GetRationale(ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:], Index: &reference.Index})
		return err
	}
	// The object store is in the data directory.
	destroyValidator := func(validator int) {
		require.NoError(t, cluster.Kill(validator))
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(validator)))
	}

	for validator := range validatorCount {
		waitUntilComplete(validator)
	}
	references := require.Value(cluster.Client.ListRationales(ctx, require.Value(cluster.Client.GetByIndex(ctx, 0))))
	for _, reference := range references {
		for readRationale((reference.Validator+1)%validatorCount, reference) != nil {
			if !clock.Sleep(ctx, statusPollInterval) {
				t.Fatalf("the rationale of validator %d is not durable", reference.Validator)
			}
		}
	}
	for validator := range lostCount {
		destroyValidator(validator)
	}
	for validator := range lostCount {
		require.NoError(t, cluster.Restart(validator))
	}
	for validator := range lostCount {
		waitUntilComplete(validator)
	}
	for _, reference := range references {
		if err := readRationale(reference.Validator, reference); err != nil {
			t.Errorf("validator %d does not serve its rationale: %v", reference.Validator, err)
		}
	}
	for validator := lostCount + 1; validator < validatorCount; validator++ {
		destroyValidator(validator)
	}
	// The last t+1 validators cannot pass a read barrier.
	for validator := range lostCount + 1 {
		require.NoError(t, cluster.Kill(validator))
		cluster.nodes[validator].Argv = append(cluster.nodes[validator].Argv, "--read-only")
		require.NoError(t, cluster.Restart(validator))
	}

	progress := &audit.Progress{}
	sweep := audit.Sweep{Source: cluster.Client, EndIndex: math.MaxUint64, Parallelism: 8, Timeout: time.Minute, Observe: func(*audit.Progress) error { return nil }}
	require.NoError(t, sweep.Run(ctx, progress))
	if progress.Outcomes["committed"] != entryCount {
		t.Errorf("the audit gave %+v, expected %d verified commits", progress, entryCount)
	}
}
