package storage

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestRationaleQueueSurvivesSnapshotsAndRestarts(t *testing.T) {
	options, h := makeOptions(vfs.NewMem(), OpenMemoryIndex), newHistory(1)
	store, _ := openStore(t, options)
	var queued []QueuedRationale
	for number := range uint64(5) {
		queued = append(queued, QueuedRationale{makeDigest("text", number), number, number%2 == 0, makeContent("ciphertext", number)})
		store.QueueRationale(queued[number])
	}
	store.DequeueRationales(1)
	h.appendRound(store, 1)
	h.finalizeBlock(store, 1)
	require.NoError(t, h.saveSnapshot(store, 1))
	for firstQueued := 2; firstQueued < len(queued); firstQueued++ {
		store.DequeueRationales(1)
		require.NoError(t, store.Sync())
		require.NoError(t, store.Close())
		store, _ = openStore(t, options)
		if actual, hasMore := store.PeekRationales(1 << 20); hasMore || !reflect.DeepEqual(actual, queued[firstQueued:]) || store.IsRationaleQueued(queued[firstQueued-1].Digest) {
			t.Fatalf("the queue has %v, expected %v", actual, queued[firstQueued:])
		}
	}
	if actual, hasMore := store.PeekRationales(len(queued[4].Ciphertext) - 1); len(actual) > 0 || !hasMore {
		t.Errorf("PeekRationales returned %d rationales beyond maxBytes, and hasMore = %t", len(actual), hasMore)
	}
}
