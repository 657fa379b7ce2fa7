package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// copyFirstPartition fills 7/8 of a window with partitions of about an eighth, of which the first pendingCount are pending.
func copyFirstPartition(t *testing.T, pendingCount int) error {
	const shardBytes = 128 << 10
	h, options := newHistory(6), makeOptions(vfs.NewMem(), OpenMemoryIndex)
	options.HotBytes = 7 * shardBytes
	store, _ := openStore(t, options)
	var roots []signing.Digest
	for height := uint64(1); height <= h.getHeight(); height++ {
		root := makeDigest("backlog", height)
		store.AppendShard(&pb.Shard{ShardRoot: root[:], Data: make([]byte, shardBytes)})
		h.appendRound(store, height)
		h.finalizeBlock(store, height)
		require.NoError(t, h.saveSnapshot(store, height))
		roots = append(roots, root)
	}
	if !require.Value(store.CopyShardsForward(0, roots[:pendingCount])) {
		return errors.New("the first partition is not copied")
	}
	return nil
}

func TestBacklogOfOverHalfOfTheWindowIsCopiedByPartition(t *testing.T) {
	require.NoError(t, copyFirstPartition(t, 4))
}

func TestBacklogOfOverFiveEighthsOfTheWindowIsCopiedByPartition(t *testing.T) {
	require.NoError(t, copyFirstPartition(t, 5))
}

func TestBurstBetweenTwoSnapshotsIsDividedIntoPartitions(t *testing.T) {
	const shardBytes, shardCount = 16 << 10, 32
	h, options := newHistory(1), makeOptions(vfs.NewMem(), OpenMemoryIndex)
	options.HotBytes = 2 * shardCount * shardBytes
	store, _ := openStore(t, options)
	h.appendRound(store, 1)
	h.finalizeBlock(store, 1)
	require.NoError(t, h.saveSnapshot(store, 1))
	for index := range uint64(shardCount) {
		root := makeDigest("burst", index)
		store.AppendShard(&pb.Shard{ShardRoot: root[:], Data: make([]byte, shardBytes)})
		require.NoError(t, errors.Join(store.Sync(), store.Flush()))
	}
	require.NoError(t, store.Close())
	store, _ = openStore(t, options)
	if count := len(store.ListUnsettledPartitions()); count < 3 {
		t.Errorf("half of the window is in %d closed partitions, expected at least 3", count)
	}
	for index := range uint64(shardCount) {
		require.Value(store.GetShard(makeDigest("burst", index)))
	}
}
