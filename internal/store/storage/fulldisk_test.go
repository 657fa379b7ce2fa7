package storage

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// closeOnFullDisk stores a history far below the threshold of eviction. The returned options refuse writes until a file is deleted.
func closeOnFullDisk(t *testing.T, h *history, updateStore func(*Store, Position)) Options {
	isFull := false
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			if isFull {
				return syscall.ENOSPC
			}
		} else if operation.Kind == errorfs.OpRemove && operation.Path == testDirectory+"/"+logDirectoryName+"/"+formatFileNumber(0) {
			isFull = false
		}
		return nil
	}))
	options := makeOptions(fs, OpenMemoryIndex)
	options.HotBytes = 20 * windowTestBytes
	store, _ := openStore(t, options)
	h.runWithLowWatermark(t, store, 1, func(position Position) { updateStore(store, position) })
	if usage := store.GetWindowUsage(); usage.FirstIndex != 0 || len(store.window.Partitions) < 3 {
		t.Fatalf("the usage is %+v with %d partitions, expected at least 3 and no eviction", usage, len(store.window.Partitions))
	}
	require.NoError(t, store.Close())
	isFull = true
	_, _, err := Open(options)
	require.ErrorIs(t, err, syscall.ENOSPC)
	return options
}

func TestFullDiskOpensAfterEvictingArchivedHistory(t *testing.T) {
	h := newHistory(windowTestHeight)
	options := closeOnFullDisk(t, h, func(store *Store, position Position) {
		store.SetLowWatermark(Position{Height: position.Height}, position)
	})
	for range 2 { // No manifest records the first eviction before the second.
		if count := require.Value(FreeDiskSpace(options)); count == 0 {
			t.Fatal("FreeDiskSpace removed no segment")
		}
	}
	store, _ := openStore(t, options)
	h.checkSuffix(t, store, windowTestHeight-8)
	_, err := store.GetEntries(0, 1, 0)
	require.ErrorIs(t, err, ErrArchived)
	_, err = store.FindKey(h.entries[0].KeyID)
	require.NoError(t, err)
	for _, tail := range store.log.listTails(0) {
		require.NoError(t, store.log.checkTail(location{tail.Address, tail.Length}))
	}
	if store.window.countTrimmed() != 2 {
		t.Errorf("%d partitions are trimmed, expected 2", store.window.countTrimmed())
	}
}

func TestFullDiskKeepsHistoryThatMayNotBeEvicted(t *testing.T) {
	for name, updateStore := range map[string]func(*Store, Position){
		"unarchived": func(store *Store, position Position) { store.SetLowWatermark(position, Position{}) },
		"suspended": func(store *Store, position Position) {
			store.SetLowWatermark(position, position)
			store.SuspendEviction(position.Height > windowTestHeight/2)
		},
	} {
		options := closeOnFullDisk(t, newHistory(windowTestHeight), updateStore)
		count := require.Value(FreeDiskSpace(options))
		if _, _, err := Open(options); count != 0 || !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("%s: FreeDiskSpace removed %d segments and Open returned %v, expected 0 and ENOSPC", name, count, err)
		}
	}
}
