package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func listRecoveredHeights(store *Store, recovered *Recovered) (heights []uint64) {
	for _, id := range recovered.BlockIDs {
		heights = append(heights, require.Value(store.GetRecoveredBlock(id)).GetHeader().GetHeight())
	}
	return heights
}

func TestRecoveryKeepsEveryBlockOfALongTail(t *testing.T) {
	require.SkipIfShort(t)
	const blockCount, payloadBytes = 66, 4 << 20
	options := makeOptions(vfs.Default, OpenMemoryIndex)
	options.Directory, options.SegmentBytes = t.TempDir(), 0
	store, _ := openStore(t, options)
	payload := make([]byte, payloadBytes)
	var expected []uint64
	for height := uint64(1); height <= blockCount; height++ {
		header := &pb.BlockHeader{Height: height}
		store.AppendBlock(signing.HashBlockHeader(header), &pb.Block{Header: header, Payload: payload})
		require.NoError(t, store.Sync())
		expected = append(expected, height)
	}
	require.NoError(t, store.Close())
	if heights := listRecoveredHeights(openStore(t, options)); !slices.Equal(heights, expected) {
		t.Errorf("recovered heights %v, expected 1 to %d", heights, blockCount)
	}
}

func TestRepairedBlockIsRecoveredBeforeItsDescendants(t *testing.T) {
	fs, model := vfs.NewMem(), newHistory(4)
	options := makeOptions(fs, OpenMemoryIndex)
	options.SegmentBytes = 0
	store, _ := openStore(t, options)
	for height := uint64(1); height <= 3; height++ {
		model.appendRound(store, height)
	}
	require.NoError(t, store.Sync())
	damaged := store.blocks[signing.HashBlockHeader(model.blocks[2].GetHeader())]
	require.NoError(t, store.Close())
	flipBit(t, fs, firstSegmentPath, int(damaged.address.getOffset())+int(damaged.length)-1)

	store, _ = openStore(t, options)
	for height := uint64(2); height <= 4; height++ {
		model.appendRound(store, height)
	}
	require.NoError(t, store.Sync())
	require.NoError(t, store.Close())
	if heights := listRecoveredHeights(openStore(t, options)); !slices.Equal(heights, []uint64{1, 2, 3, 4}) {
		t.Errorf("recovered heights %v, expected 1 to 4 in ascending order", heights)
	}
}
