package node_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// writeArchivedPartitions stores 3 closed partitions that count as archived and are below the threshold of eviction.
func writeArchivedPartitions(t *testing.T, options storage.Options) {
	options.HotBytes = 1 << 20
	store, _, err := storage.Open(options)
	require.NoError(t, err)
	for height := uint64(1); height <= 4; height++ {
		block := &pb.Block{Header: &pb.BlockHeader{Height: height}, Payload: make([]byte, options.HotBytes/7)}
		blockID := signing.HashBlockHeader(block.GetHeader())
		store.AppendBlock(blockID, block)
		store.Finalize(height, blockID, 0, nil)
		if number, isFound := store.GetUnsettledPartition(); isFound {
			store.SettlePartitions(number)
		}
		store.SetLowWatermark(storage.Position{Height: height + 1}, storage.Position{Height: height + 1})
		require.NoError(t, store.SaveSnapshot(height, 0, [][]byte{{1}}))
	}
	require.NoError(t, store.Close())
}

// V5-380: the object stores may have lost their objects since the last manifest.
func TestStartOnAFullDiskDeletesNoLogSegment(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment := createDeployment(t)
	config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(0)))
	disk := vfs.NewMem()
	writeArchivedPartitions(t, storage.Options{FS: disk, Directory: config.DataDirectory, LogID: deployment.Log.ID})
	listSegments := func() []string {
		return slices.Sorted(slices.Values(require.Value(disk.List(filepath.Join(config.DataDirectory, "log")))))
	}
	expectedSegments := listSegments()

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var openCount atomic.Int32
	fullDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLock && operation.Path == filepath.Join(config.DataDirectory, "LOCK") && openCount.Add(1) == 4 {
			cancel()
		} else if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.NoError(t, simnode.Run(ctx, config, fullDisk, slog.New(slog.NewTextHandler(t.Output(), nil))))
	if segments := listSegments(); openCount.Load() < 4 || !slices.Equal(segments, expectedSegments) {
		t.Errorf("after %d attempts to open the store, the log segments are %v; expected 4 attempts and %v", openCount.Load(), segments, expectedSegments)
	}
}
