package devnet

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// openClient opens a client with the deployment's epoch store, or with a copy of genesis only.
func openClient(t *testing.T, d *Deployment, hasEpochStore bool) *client.Client {
	config := require.Value(client.ReadConfig(d.GetClientConfigPath()))
	if !hasEpochStore {
		config.Genesis = filepath.Join(t.TempDir(), genesisFile)
		require.NoError(t, genesis.WriteFile(config.Genesis, d.Log.Genesis))
	}
	opened := require.Value(client.Open(config))
	t.Cleanup(opened.Close)
	return opened
}

// checkChange returns the error that refuses a change that keeps the committee of epoch 2.
func checkChange(ctx context.Context, t *testing.T, operator *client.Client, timeout time.Duration) error {
	require.NoError(t, operator.WaitForEpoch(ctx, 2))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return operator.WaitUntilSafeToChange(ctx, operator.GetLatestEpoch(), operator.GetLatestEpoch())
}

func TestStoppedSuccessorBlocksNoChangeAfterItsHandover(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	changeMembership(ctx, t, cluster, MembershipEdit{AddedCount: 1, Removed: []string{cluster.nodes[0].Name}})
	for !slices.Contains(cluster.Client.SurveyValidators(ctx).Statuses[1].GetCompletedHandovers(), "validator-04") {
		require.NoError(t, ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(t, cluster.Kill(4))
	require.NoError(t, checkChange(ctx, t, openClient(t, cluster.deployment, true), 30*time.Second))
	t.Run("client that has not observed the handover", func(t *testing.T) {
		require.NoError(t, checkChange(ctx, t, openClient(t, cluster.deployment, false), 30*time.Second))
	})
}

func TestChangeWaitsForAnAddedValidator(t *testing.T) {
	ctx, cluster := startRejoinTest(t)
	d := cluster.deployment
	operations := require.Value(d.PrepareMembershipChange(ctx, d.Log, MembershipEdit{AddedCount: 1}, func(*genesis.Log) error { return nil }))
	require.NoError(t, os.RemoveAll(d.getNodePath("validator-04", ""))) // The added validator never starts.
	submitOperations(ctx, t, cluster, operations...)
	for { // Until the founders are ready, the quorum check gives another error.
		err := checkChange(ctx, t, cluster.Client, time.Second)
		if err == nil {
			t.Fatal("the change is permitted although the added validator has never started")
		}
		if strings.Contains(err.Error(), "the handover to validator-04") {
			return
		}
		require.NoError(t, ctx.Err())
	}
}
