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
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

func startRejoinTest(t *testing.T) (context.Context, *Cluster) {
	require.SkipIfShort(t)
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
	waitForHandover(ctx, t, cluster, submitOperations(ctx, t, cluster, operations...))
}

// submitOperations returns the epoch after the change.
func submitOperations(ctx context.Context, t *testing.T, cluster *Cluster, operations ...*pb.Operation) uint64 {
	t.Helper()
	return submitDraftedAction(ctx, t, cluster, func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftChange("test", operations...)
	}).Configuration.GetEpoch()
}

// submitDraftedAction signs with the keys of all operators.
func submitDraftedAction(ctx context.Context, t *testing.T, cluster *Cluster, draftAction func(governance.State) (*pb.SignedAction, error)) *verify.Decision {
	t.Helper()
	d, state := cluster.deployment, require.Value(cluster.Client.GetGovernance(ctx))
	draft := require.Value(governance.NewDraft(state, require.Value(draftAction(state))))
	for _, path := range d.ListOperatorKeyPaths(state.Log) {
		require.NoError(t, draft.Sign(require.Value(signing.ReadKeyFile(path))))
	}
	return require.Value(cluster.Client.SubmitAction(ctx, draft.Signed))
}

func waitForHandover(ctx context.Context, t *testing.T, cluster *Cluster, epoch uint64) {
	t.Helper()
	require.NoError(t, cluster.Client.WaitForHandover(ctx, epoch, func(client.Survey, validatorset.Set) {}))
}

// moveCluster gives all validators other ports than those in the log, as the manual describes: with peers and new endpoints.
func moveCluster(ctx context.Context, t *testing.T, cluster *Cluster) {
	t.Helper()
	d := cluster.deployment
	addresses, peers := require.Value(assignAddresses(Options{ValidatorCount: len(cluster.nodes)})), map[string]string{}
	clientConfig := require.Value(client.ReadConfig(d.GetClientConfigPath()))
	clientConfig.Endpoints = nil
	for validator, info := range cluster.nodes {
		require.NoError(t, cluster.Kill(validator))
		peers[info.Name], clientConfig.Endpoints = addresses[validator].peerListen, append(clientConfig.Endpoints, addresses[validator].apiListen)
	}
	for validator := range cluster.nodes {
		config := require.Value(node.ReadConfig(d.getNodePath(cluster.nodes[validator].Name, nodeConfigFile)))
		config.PeerListen, config.APIListen, config.Peers = addresses[validator].peerListen, addresses[validator].apiListen, peers
		require.NoError(t, tomlfile.Write(d.getNodePath(cluster.nodes[validator].Name, nodeConfigFile), config))
		require.NoError(t, cluster.Restart(validator))
	}
	cluster.Client.Close()
	cluster.Client = require.Value(client.Open(clientConfig))
	require.NoError(t, cluster.WaitUntilReady(ctx))
}

func TestMovedClusterContinuesAfterAKeyRotation(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	moveCluster(ctx, t, cluster)
	changeMembership(ctx, t, cluster, MembershipEdit{Rotated: []string{cluster.nodes[0].Name}})
	require.NoError(t, cluster.WaitUntilReady(ctx))
}

func TestMovedValidatorRejoinsAfterMissingAnEpoch(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	moveCluster(ctx, t, cluster)
	require.NoError(t, cluster.Kill(3))
	var epoch uint64
	for _, factor := range []int64{2, 3} { // After the second change, no running validator is in the first epoch.
		parameters := &pb.Parameters{CooldownMs: factor * cluster.deployment.Log.Parameters.GetCooldownMs()}
		epoch = submitOperations(ctx, t, cluster, &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: parameters}})
		require.NoError(t, cluster.Client.WaitForEpoch(ctx, epoch))
	}
	require.NoError(t, cluster.Restart(3))
	waitForHandover(ctx, t, cluster, epoch)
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

func TestFoundersRejoinTheJoinedValidatorThatHasTheLog(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	changeMembership(ctx, t, cluster, MembershipEdit{AddedCount: 1, Removed: []string{cluster.nodes[0].Name}})
	for validator := range 4 {
		require.NoError(t, cluster.Erase(validator))
	}
	for validator := 1; validator < 4; validator++ {
		require.NoError(t, cluster.Restart(validator))
	}
	require.NoError(t, cluster.WaitUntilReady(ctx))
}
