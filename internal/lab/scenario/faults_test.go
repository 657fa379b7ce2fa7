package scenario

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestRunnerListsFaultsWithTheirTimeWithoutAQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{startTime: time.Now(), restartTimes: map[int]time.Time{}}
		target := Target{Log: newTestLog(t), Client: cluster, Processes: cluster}
		runner := require.Value(loadScenario(t, "peak-faults").Prepare(t.Context(), target, false))
		require.NoError(t, runner.Run(t.Context(), cluster.startTime, 300*time.Second, slog.New(slog.DiscardHandler)))
		var actual []string
		for _, fault := range runner.ListFaults() {
			start, outage := fault.StartTime.Sub(cluster.startTime), fault.QuorumTime.Sub(fault.StartTime)
			actual = append(actual, fmt.Sprintf("%s %.0f %.0f", fault.Name, start.Seconds(), outage.Seconds()))
		}
		expected := []string{
			"kill [leader] 18 0", "pause [leader] 57 0", "power-off [followers:12.5%] 96 0",
			"erase [followers:3%] 135 0", "equivocating-leader [leader] 174 0", "partition [half] 213 6",
			"power-off [all] 252 6",
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("faults are %q, expected %q", actual, expected)
		}
	})
}
