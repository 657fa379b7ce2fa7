package devnet

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestValidatorsInterruptThemselvesAndChangeTheirAgentsOnRequest(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	d := require.Value(Create(ctx, Options{Directory: t.TempDir(), ValidatorCount: 4}))
	cluster := require.Value(Start(ctx, d, require.Value(os.Executable())))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	target := scenario.Target{Log: d.Log, Client: cluster.Client}
	waitForStarts := func(validator, expectedCount int) {
		path := filepath.Join(d.GetNodeDirectory(validator), nodeLogFile)
		for bytes.Count(require.Value(os.ReadFile(path)), []byte("INFO starting ")) < expectedCount {
			require.NoError(t, ctx.Err())
			time.Sleep(statusPollInterval)
		}
	}

	agents := &scenario.Scenario{}
	agents.Judge.UsesAgentProtocol = true
	require.Value(agents.Prepare(ctx, target, false))
	waitForStarts(0, 2)
	checkExamples(ctx, t, d, cluster.Client)

	markerPath := filepath.Join(cluster.GetDataDirectory(1), "marker")
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	for validator, action := range []scenario.Action{scenario.ActionPowerOff, scenario.ActionErase} {
		selector := scenario.Selector("validator:" + scenario.FormatValidatorName(validator))
		faults := &scenario.Scenario{Steps: []scenario.Step{{Action: action, Targets: []scenario.Selector{selector}}}}
		require.NoError(t, faults.Run(ctx, target, 300*time.Millisecond, slog.New(slog.DiscardHandler)))
		waitForStarts(validator, 3)
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}
	if _, err := os.Stat(markerPath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the erased data directory still has its marker; the error is %v", err)
	}
	checkExamples(ctx, t, d, cluster.Client)
}
