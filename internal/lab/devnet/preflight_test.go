package devnet

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/preflight"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
)

// requirePreflightResult runs preflight, and requires a result whose "name status detail" contains expectedText.
func requirePreflightResult(ctx context.Context, t *testing.T, config node.Config, expectedText string) {
	t.Helper()
	results := preflight.RunChecks(ctx, config, 0, "", require.Value(workload.BuildConformanceCases()))
	if !slices.ContainsFunc(results, func(result preflight.Result) bool {
		return strings.Contains(result.Name+" "+result.Status+" "+result.Detail, expectedText)
	}) {
		t.Errorf("results are %v, expected one with %q", results, expectedText)
	}
}

func TestPreflightChecksThePeersOfAMovedCluster(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	moveCluster(ctx, t, cluster)
	require.NoError(t, cluster.Erase(0))
	config := require.Value(node.ReadConfig(cluster.deployment.GetNodeConfigPath(0)))
	requirePreflightResult(ctx, t, config, "peers pass 3 of 3")
	requirePreflightResult(ctx, t, config, "addresses pass")

	other := proto.CloneOf(cluster.deployment.Log.Genesis)
	other.Configuration.Parameters.CooldownMs++
	config.Genesis = filepath.Join(t.TempDir(), genesisFile)
	require.NoError(t, genesis.WriteFile(config.Genesis, other))
	requirePreflightResult(ctx, t, config, "peers fail validator-01")
}

func TestPreflightAcceptsARotatedKeyAfterTheLossOfTheHost(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	d, name := cluster.deployment, cluster.nodes[0].Name
	changeMembership(ctx, t, cluster, MembershipEdit{Rotated: []string{name}})
	require.NoError(t, cluster.Erase(0))
	require.NoError(t, os.Rename(d.getNodePath(name, nodeNextKeyFile), d.getNodePath(name, nodeKeyFile)))
	config := require.Value(node.ReadConfig(d.GetNodeConfigPath(0)))
	requirePreflightResult(ctx, t, config, "configuration pass the key is that of validator-00 in epoch 2")

	// No local copy of the epochs remains.
	config.Genesis, config.WatermarkDirectory = filepath.Join(t.TempDir(), genesisFile), t.TempDir()
	require.NoError(t, genesis.WriteFile(config.Genesis, d.Log.Genesis))
	requirePreflightResult(ctx, t, config, "peers pass 3 of 3")
}

func TestPreflightReportsAMissingSafetyFile(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	d := require.Value(Create(t.Context(), Options{Directory: t.TempDir(), ValidatorCount: 4}))
	config := require.Value(node.ReadConfig(d.GetNodeConfigPath(0)))
	requirePreflightResult(t.Context(), t, config, "watermark pass")
	require.NoError(t, os.RemoveAll(config.GetWatermarkDirectory()))
	requirePreflightResult(t.Context(), t, config, "declog format")
}

func TestPreflightOfAReinstalledFounderFindsTheEpochsOfAMovedCluster(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	d := cluster.deployment
	changeMembership(ctx, t, cluster, MembershipEdit{AddedCount: 1})
	moveCluster(ctx, t, cluster)
	require.NoError(t, cluster.Erase(0))
	config := require.Value(node.ReadConfig(d.GetNodeConfigPath(0)))
	config.Genesis, config.WatermarkDirectory = filepath.Join(t.TempDir(), genesisFile), t.TempDir()
	require.NoError(t, genesis.WriteFile(config.Genesis, d.Log.Genesis))
	require.Value(node.Inspect(ctx, config)) // No API address is known, so validators deliver the epochs to the peer port.

	// No delivery arrives at another peer port. One peer moves to another host, with the API port of the log.
	config.PeerListen = "127.0.0.1:0"
	replaceHost := strings.NewReplacer("127.0.0.1", "127.0.0.2").Replace
	peer := require.Value(node.ReadConfig(d.GetNodeConfigPath(1)))
	peer.PeerListen, peer.APIListen = replaceHost(peer.PeerListen), replaceHost(d.Log.Validators[1].GetApiAddress())
	config.Peers[cluster.nodes[1].Name] = peer.PeerListen
	require.NoError(t, cluster.Kill(1))
	require.NoError(t, tomlfile.Write(d.GetNodeConfigPath(1), peer))
	require.NoError(t, cluster.Restart(1))
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		_, err := node.Inspect(ctx, config)
		if err == nil || !clock.Sleep(ctx, 100*time.Millisecond) {
			require.NoError(t, err)
			return
		}
	}
}

func TestPreflightFailsForTheDataDirectoryOfAnotherValidator(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	require.NoError(t, cluster.Kill(0))
	require.NoError(t, cluster.Kill(1))
	config := require.Value(node.ReadConfig(cluster.deployment.GetNodeConfigPath(0)))
	requirePreflightResult(ctx, t, config, "data pass")
	config.DataDirectory = require.Value(node.ReadConfig(cluster.deployment.GetNodeConfigPath(1))).DataDirectory
	requirePreflightResult(ctx, t, config, "data fail data_directory "+config.DataDirectory+": directory belongs to validator 1")
}

func TestPreflightWarnsOfDataWithoutItsSafetyFile(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	require.NoError(t, cluster.Kill(0))
	config := require.Value(node.ReadConfig(cluster.deployment.GetNodeConfigPath(0)))
	requirePreflightResult(ctx, t, config, "watermark pass")
	peerConfig := require.Value(node.ReadConfig(cluster.deployment.GetNodeConfigPath(1)))
	for _, config.WatermarkDirectory = range []string{t.TempDir(), peerConfig.GetWatermarkDirectory()} {
		requirePreflightResult(ctx, t, config, "watermark "+preflight.StatusWarning+" "+config.WatermarkDirectory+" has no safety file")
	}
}
