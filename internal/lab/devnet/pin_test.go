package devnet

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/verify"
)

const founderCount = 4

// copyFounderDirectories stops all validators, replaces each founder's directory in target by a copy of that in source,
// and starts only the founders. A validator has no file outside its directory.
func copyFounderDirectories(t *testing.T, cluster *Cluster, source, target string) {
	for validator := range cluster.nodes {
		require.NoError(t, cluster.Kill(validator))
	}
	for validator := range founderCount {
		name := cluster.nodes[validator].Name
		require.NoError(t, os.RemoveAll(filepath.Join(target, name)))
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", filepath.Join(source, name), target).Run())
	}
	for validator := range founderCount {
		require.NoError(t, cluster.Restart(validator))
	}
}

// The founders cannot tell either case from a restart. A gate without a pin therefore passes a change that it has passed before.
func TestPinRefusesTheSecondHistoryAfterARollbackOfAllFiles(t *testing.T) {
	require.SkipIfShort(t)
	for name, edit := range map[string]*MembershipEdit{"all validators": nil, "committee of an ended epoch": {AddedCount: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			cluster, generator := startTestCluster(ctx, t, founderCount, require.Value(scenario.Load(errorFreeScenarioPath)))
			submitChange := func(proposer *client.Client, number uint64) *verify.Decision {
				generated := require.Value(generator.Generate(number, workload.Options{}))
				return require.Value(proposer.Submit(ctx, client.Request{Change: generated.Change, Bundle: generated.Bundle}))
			}
			passGate := func(hasPin bool, decision *verify.Decision) error {
				_, err := openClient(t, cluster.deployment, hasPin).ClaimChanges(ctx, verify.GateOptions{AllowSimulation: true}, decision)
				return err
			}
			applied := submitChange(cluster.Client, 0)
			nodesDirectory, imageDirectory := filepath.Dir(filepath.Dir(cluster.GetDataDirectory(0))), t.TempDir()
			copyFounderDirectories(t, cluster, nodesDirectory, imageDirectory)
			if edit != nil {
				changeMembership(ctx, t, cluster, *edit)
			}
			lost := submitChange(cluster.Client, 1)
			submitChange(cluster.Client, 2)
			require.NoError(t, passGate(true, applied))
			firstSize := require.Value(cluster.Client.GetLogSize(ctx))
			copyFounderDirectories(t, cluster, imageDirectory, nodesDirectory)

			requireRefusal := func() {
				t.Helper()
				_, err := openClient(t, cluster.deployment, true).GetByID(ctx, lost.ProposalID)
				require.ErrorIs(t, err, client.ErrForked)
				err = passGate(true, applied)
				require.ErrorIs(t, err, client.ErrForked)
				require.ErrorContains(t, err, "pin.json")
				t.Log(err)
			}
			require.NoError(t, passGate(false, applied))
			unpinned := openClient(t, cluster.deployment, false)
			if size := require.Value(unpinned.GetLogSize(ctx)); size >= firstSize {
				t.Fatalf("the second history has %d entries, expected fewer than %d", size, firstSize)
			}
			requireRefusal()
			for number := range firstSize {
				submitChange(unpinned, 10+number)
			}
			requireRefusal()
		})
	}
}

// removeLaterPin requires that reader refuses the served backup because of its pin, and then deletes that pin.
func removeLaterPin(ctx context.Context, t *testing.T, d *Deployment, reader *client.Client) {
	t.Helper()
	_, err := reader.GetByIndex(ctx, 0)
	require.ErrorIs(t, err, client.ErrForked)
	require.NoError(t, os.Remove(require.Value(filepath.Glob(filepath.Join(d.ClientDirectory, "epochs-*", "pin.json")))[0]))
}
