package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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
	knownbug.ExpectFailure(t, "V5-194", copyFirstPartition(t, 5), "not copied")
}
