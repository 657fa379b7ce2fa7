package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestMain lets the test binary stand in for `declog node --config PATH`.
func TestMain(m *testing.M) {
	if len(os.Args) < 4 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	config, err := node.ReadConfig(os.Args[3])
	if err == nil {
		config.IsReadOnly = slices.Contains(os.Args, "--read-only")
		err = simnode.Run(ctx, config, vfs.Default, slog.Default())
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func readClusterFile(t *testing.T, d *Deployment) []NodeInfo {
	content, err := os.ReadFile(filepath.Join(d.Directory, clusterFile))
	require.NoError(t, err)
	var file struct{ Nodes []NodeInfo }
	require.NoError(t, json.Unmarshal(content, &file))
	return file.Nodes
}

func checkExamples(ctx context.Context, t *testing.T, d *Deployment, c *client.Client) {
	t.Helper()
	outcomes := []pb.Outcome{pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_REFUSED, pb.Outcome_OUTCOME_ESCALATED}
	for index, name := range []string{"commit", "refuse", "escalate"} {
		request, err := client.ReadProposalFile(d.GetExamplePath(name))
		require.NoError(t, err)
		decision, err := c.Submit(ctx, request)
		require.NoError(t, err)
		if decision.Index != uint64(index) || decision.Outcome != outcomes[index] {
			t.Errorf("example %s is %s at index %d, expected %s at %d", name, decision.Outcome, decision.Index, outcomes[index], index)
		}
	}
}

func TestClusterKeepsItsLogThroughFaultsAndReuse(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	executable, err := os.Executable()
	require.NoError(t, err)
	d, err := Create(ctx, Options{Directory: t.TempDir(), ValidatorCount: 4})
	require.NoError(t, err)
	cluster, err := Start(ctx, d, executable)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	checkExamples(ctx, t, d, cluster.Client)

	firstNodes := readClusterFile(t, d)
	if _, err := Start(ctx, d, executable); err == nil || readClusterFile(t, d)[0].PID != firstNodes[0].PID {
		t.Fatalf("a second Start returned %v or changed cluster.json", err)
	}
	if err := cluster.Restart(0); err == nil {
		t.Error("Restart accepted a running validator")
	}
	faults := &scenario.Scenario{Steps: []scenario.Step{
		{Action: scenario.ActionPause, Targets: []scenario.Selector{"leader"}},
		{Action: scenario.ActionPartition, Targets: []scenario.Selector{"half"}},
		{Action: scenario.ActionResume},
		{Action: scenario.ActionKill, Targets: []scenario.Selector{"all"}},
		{Action: scenario.ActionRestart},
		{Action: scenario.ActionHeal},
	}}
	target := scenario.Target{Log: d.Log, Client: cluster.Client, Processes: cluster}
	require.NoError(t, faults.Run(ctx, target, 0, slog.New(slog.DiscardHandler)))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	checkExamples(ctx, t, d, cluster.Client)
	if readClusterFile(t, d)[0].PID == firstNodes[0].PID {
		t.Error("cluster.json names the killed process")
	}

	require.NoError(t, cluster.Pause(1))
	require.NoError(t, cluster.Stop())
	for index, p := range cluster.processes {
		if !p.command.ProcessState.Success() {
			t.Errorf("validator %d stopped with %s", index, p.describeExit())
		}
	}

	reused, err := Load(d.Directory)
	require.NoError(t, err)
	require.NoError(t, reused.RefreshExamples())
	restarted, err := Start(ctx, reused, executable)
	require.NoError(t, err)
	checkExamples(ctx, t, reused, restarted.Client)
	require.NoError(t, restarted.Stop())

	require.NoError(t, os.Remove(filepath.Join(d.GetNodeDirectory(2), nodeKeyFile)))
	if _, err := Start(ctx, reused, executable); err == nil || !strings.Contains(err.Error(), "read key file") {
		t.Errorf("error is %v, expected the log of the validator that lacks its key", err)
	}
}

const errorFreeScenarioPath = "../../../cmd/declog/testdata/error-free-judges.toml"

// startTestCluster runs validators until the end of the test.
func startTestCluster(ctx context.Context, t *testing.T, validatorCount int, shape *scenario.Scenario) (*Cluster, *workload.Generator) {
	d, err := Create(ctx, Options{Directory: t.TempDir(), ValidatorCount: validatorCount, Scenario: shape})
	require.NoError(t, err)
	cluster, err := Start(ctx, d, require.Value(os.Executable()))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return cluster, require.Value(d.NewGenerator())
}
