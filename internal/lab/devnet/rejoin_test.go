package devnet

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func startRejoinTest(t *testing.T) (context.Context, *Cluster) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	cluster, _ := startTestCluster(ctx, t, 4, require.Value(scenario.Load(errorFreeScenarioPath)))
	return ctx, cluster
}

func changeMembership(ctx context.Context, t *testing.T, cluster *Cluster, edit MembershipEdit) {
	t.Helper()
	d, state := cluster.deployment, require.Value(cluster.Client.GetGovernance(ctx))
	operations := require.Value(d.PrepareMembershipChange(ctx, state.Log, edit, func(*genesis.Log) error { return nil }))
	require.NoError(t, cluster.startNodes())
	draft := require.Value(governance.NewDraft(state, require.Value(state.DraftChange("test", operations...))))
	for _, path := range d.ListOperatorKeyPaths(state.Log) {
		require.NoError(t, draft.Sign(require.Value(signing.ReadKeyFile(path))))
	}
	decision := require.Value(cluster.Client.SubmitAction(ctx, draft.Signed))
	require.NoError(t, cluster.Client.WaitForHandover(ctx, decision.Configuration.GetEpoch(), func(client.Survey, validatorset.Set) {}))
}

// No address in genesis answers, and nobody dials the peer port of index 0.
func TestLastFounderRejoinsAfterLosingItsHost(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	for validator := 1; validator < 4; validator++ {
		changeMembership(ctx, t, cluster, MembershipEdit{AddedCount: 1, Removed: []string{cluster.nodes[validator].Name}})
		require.NoError(t, cluster.Kill(validator))
	}
	require.NoError(t, cluster.Erase(0))
	require.NoError(t, os.RemoveAll(cluster.deployment.getNodePath(cluster.nodes[0].Name, "watermarks")))
	require.NoError(t, cluster.Restart(0))
	require.NoError(t, cluster.WaitUntilReady(ctx))
}

func TestFounderWithRotatedKeyRejoinsAfterLosingItsDisk(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	d, name := cluster.deployment, cluster.nodes[0].Name
	changeMembership(ctx, t, cluster, MembershipEdit{Rotated: []string{name}})
	require.NoError(t, cluster.Erase(0))
	require.NoError(t, os.Rename(d.getNodePath(name, nodeNextKeyFile), d.getNodePath(name, nodeKeyFile)))
	require.NoError(t, cluster.Restart(0))
	require.NoError(t, cluster.WaitUntilReady(ctx))
}
