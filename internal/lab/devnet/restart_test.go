package devnet

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestRollingRestartFailsNoRequest sends SIGTERM to each validator in turn. One of them leads at that moment,
// because the term's leader changes only when it stops.
func TestRollingRestartFailsNoRequest(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const validatorCount, submitterCount, commitsPerStep = 4, 8, 40
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, generator := startTestCluster(ctx, t, validatorCount, require.Value(scenario.Load(errorFreeScenarioPath)))

	var startedCount, committedCount atomic.Uint64
	var isFinished atomic.Bool
	load, loadCtx := errgroup.WithContext(ctx)
	for range submitterCount {
		load.Go(func() error {
			for !isFinished.Load() {
				generated, err := generator.Generate(startedCount.Add(1), workload.Options{})
				if err != nil {
					return err
				}
				decision, err := cluster.Client.Submit(loadCtx, client.Request{Change: generated.Change, Bundle: generated.Bundle})
				if err != nil {
					return err
				} else if decision.Outcome != pb.Outcome_OUTCOME_COMMITTED {
					return fmt.Errorf("entry %d is %s: %s", decision.Index, decision.Outcome, decision.Describe())
				}
				committedCount.Add(1)
			}
			return nil
		})
	}
	waitForCommits := func() {
		for target := committedCount.Load() + commitsPerStep; committedCount.Load() < target; time.Sleep(10 * time.Millisecond) {
			if loadCtx.Err() != nil {
				t.Fatalf("the load ended after %d commits: %v", committedCount.Load(), load.Wait())
			}
		}
	}

	waitForCommits()
	for validator := range validatorCount {
		stopped := cluster.getProcess(validator)
		require.NoError(t, stopped.terminate())
		output, err := os.ReadFile(stopped.logPath)
		require.NoError(t, err)
		if !stopped.command.ProcessState.Success() || !strings.Contains(string(output), "drained") {
			t.Errorf("validator %d did not drain, and stopped with %s", validator, stopped.describeExit())
		}
		require.NoError(t, cluster.Restart(validator))
		require.NoError(t, cluster.WaitUntilReady(ctx))
		waitForCommits()
	}
	isFinished.Store(true)
	require.NoError(t, load.Wait())

	// Each request has exactly one entry.
	last := committedCount.Load() - 1
	_, err := cluster.Client.WaitByIndex(ctx, last)
	require.NoError(t, err)
	for validator := range validatorCount {
		status, err := cluster.Client.GetStatus(ctx, validator)
		require.NoError(t, err)
		if status.GetLogSize() > last+1 {
			t.Errorf("validator %d has %d entries for %d requests", validator, status.GetLogSize(), last+1)
		}
	}
}
