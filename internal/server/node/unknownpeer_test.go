package node_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
)

// A rolling restart continues with the next host as soon as a validator is ready.
func TestValidatorWithUnknownPeerNameExitsWithoutBecomingReady(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment := createDeployment(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c := startNodes(t, deployment, vfs.NewMem(), vfs.NewMem(), vfs.NewMem())
	config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(3)))
	config.Peers = map[string]string{"validator-3": config.PeerListen}
	exited := make(chan error, 1)
	go func() { exited <- simnode.Run(ctx, config, vfs.NewMem(), slog.New(slog.DiscardHandler)) }()
	wasReady := false
	for ; len(exited) == 0; time.Sleep(50 * time.Millisecond) {
		status, _ := c.GetStatus(ctx, 3)
		wasReady = wasReady || status.GetReady()
	}
	require.ErrorContains(t, <-exited, `peers lists "validator-3"`)
	if wasReady {
		t.Error("the validator was ready before it exited")
	}
}

// The name may be that of a validator that joined after genesis, of which a node outside the committee learns nothing.
func TestJoiningNodeWithUnknownPeerNameWaitsForItsEpoch(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment := createDeployment(t)
	config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(3)))
	config.KeyFile = filepath.Join(deployment.Directory, "clients", "admin.key")
	config.Seeds, config.Peers = []string{deployment.Log.Validators[0].GetApiAddress()}, map[string]string{"validator-04": "127.0.0.1:1"}
	if names := require.Value(node.Inspect(t.Context(), config)).UncheckedPeerNames; !slices.Equal(names, []string{"validator-04"}) {
		t.Errorf("the unchecked names are %q, expected validator-04", names)
	}
	const waitTime = 15 * time.Second // Exceeds unknownMemberTimeout.
	ctx, cancel := context.WithTimeout(t.Context(), waitTime)
	defer cancel()
	if err := simnode.Run(ctx, config, vfs.NewMem(), slog.New(slog.DiscardHandler)); ctx.Err() == nil {
		t.Errorf("the node exited with error %v, expected it to wait", err)
	}
}
