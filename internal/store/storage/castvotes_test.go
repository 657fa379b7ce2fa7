package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestCastVotesSurviveSnapshotsAndRestartsUntilTheyAreDeleted(t *testing.T) {
	options, h := makeOptions(vfs.NewMem(), OpenMemoryIndex), newHistory(1)
	store, _ := openStore(t, options)
	first := store.AppendCastVotes(&pb.CastVotes{Height: 1})
	store.AppendCastVotes(&pb.CastVotes{Height: 2})
	store.DeleteCastVotes(first)
	h.appendRound(store, 1)
	h.finalizeBlock(store, 1)
	require.NoError(t, h.saveSnapshot(store, 1))
	store.AppendCastVotes(&pb.CastVotes{Height: 3})
	require.NoError(t, store.Sync())
	require.NoError(t, store.Close())
	store, _ = openStore(t, options)
	var heights []uint64
	for _, votes := range store.ListCastVotes() {
		heights = append(heights, votes.GetHeight())
	}
	if expected := []uint64{2, 3}; !slices.Equal(heights, expected) {
		t.Errorf("the store has the votes of the heights %v, expected %v", heights, expected)
	}
}
