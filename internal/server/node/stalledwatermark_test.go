package node_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestStalledWatermarkDiskBlocksNeitherTheNextEpochNorTheShutdown(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	checkEpochChangeDuringStall(t, (*node.Config).GetWatermarkDirectory, func(status *pb.GetStatusResponse) bool {
		return strings.Contains(status.GetUnreadyCause(), "watermark_directory")
	})
}

func TestStalledArchiveDirectoryBlocksNeitherTheNextEpochNorTheShutdown(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	checkEpochChangeDuringStall(t, func(config *node.Config) string { return filepath.Join(config.DataDirectory, "archive") + "/" }, (*pb.GetStatusResponse).GetReady)
}

func TestValidatorAwaitsAWritableWatermarkDirectoryAcrossEpochs(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	var isWritable atomic.Bool
	scheduleRemount := sync.OnceFunc(func() { time.AfterFunc(3*time.Second, func() { isWritable.Store(true) }) })
	failWrite := func() error {
		if isWritable.Load() {
			return nil
		}
		return syscall.EROFS
	}
	checkEpochChangeDuringFault(t, (*node.Config).GetWatermarkDirectory, failWrite, func(status *pb.GetStatusResponse) bool {
		scheduleRemount()
		return status.GetReady()
	})
}

func checkEpochChangeDuringStall(t *testing.T, getDirectory func(*node.Config) string, isExpected func(*pb.GetStatusResponse) bool) {
	stallWrite := func() error {
		<-t.Context().Done()
		return nil
	}
	checkEpochChangeDuringFault(t, getDirectory, stallWrite, isExpected)
}

// checkEpochChangeDuringFault calls injectFault for one validator's writes to a directory, awaits its status in the next epoch, and stops it.
func checkEpochChangeDuringFault(t *testing.T, getDirectory func(*node.Config) string, injectFault func() error, isExpected func(*pb.GetStatusResponse) bool) {
	deployment := createDeployment(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(3)))
	var isFaulty atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFaulty.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(operation.Path, getDirectory(&config)) {
			return injectFault()
		}
		return nil
	}))
	stopped := make(chan error, 1)
	nodeCtx, stopNode := context.WithCancel(ctx)
	defer stopNode()
	go func() { stopped <- simnode.Run(nodeCtx, config, fileSystem, slog.New(slog.DiscardHandler)) }()
	c := startNodes(t, deployment, vfs.NewMem(), vfs.NewMem(), vfs.NewMem())
	waitForStatus(ctx, t, c, 3, (*pb.GetStatusResponse).GetReady)

	isFaulty.Store(true)
	changeEpoch(ctx, t, c, deployment)
	waitForStatus(ctx, t, c, 3, func(status *pb.GetStatusResponse) bool {
		return status.GetEpoch() == 2 && isExpected(status)
	})

	stopNode()
	select {
	case err := <-stopped:
		require.NoError(t, err)
	case <-ctx.Done():
		t.Error("Run has not returned after the end of its context")
	}
}

func changeEpoch(ctx context.Context, t *testing.T, c *client.Client, deployment *devnet.Deployment) {
	change := &pb.Operation_SetParameters{SetParameters: &pb.Parameters{CooldownMs: 2 * deployment.Log.Parameters.GetCooldownMs()}}
	submitChange(ctx, t, c, deployment, &pb.Operation{Body: change})
}

func submitChange(ctx context.Context, t *testing.T, c *client.Client, deployment *devnet.Deployment, operations ...*pb.Operation) {
	state := require.Value(c.GetGovernance(ctx))
	draft := require.Value(governance.NewDraft(state, require.Value(state.DraftChange("test", operations...))))
	for _, path := range deployment.ListOperatorKeyPaths(state.Log) {
		require.NoError(t, draft.Sign(require.Value(signing.ReadKeyFile(path))))
	}
	require.Value(c.SubmitAction(ctx, draft.Signed))
}
