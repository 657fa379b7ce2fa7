package storage

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/compact"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// openHookFS calls onOpen before each Open, and returns its error if it is not nil.
type openHookFS struct {
	vfs.FS
	onOpen func(path string) error
}

func (f *openHookFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.onOpen != nil {
		if err := f.onOpen(path); err != nil {
			return nil, err
		}
	}
	return f.FS.Open(path, options...)
}

func TestRepairDuringReadIsNotCorruption(t *testing.T) {
	for table, read := range map[tableID]func(*Store) (any, error){
		entryTable: func(store *Store) (any, error) { return store.readEntry(0) },
		blockTable: func(store *Store) (any, error) { return store.GetBlock(1) },
		nodeTable:  func(store *Store) (any, error) { return store.GetNodes([]compact.NodeID{compact.NewNodeID(0, 0)}) },
	} {
		t.Run(tableNames[table], func(t *testing.T) {
			fileSystem, model := &openHookFS{FS: vfs.NewMem()}, newHistory(testHeight)
			store, _ := openStore(t, makeOptions(fileSystem, OpenMemoryIndex))
			store.SkipTo(testHeight, model.tree.Size(), model.getFrontier(testHeight))
			openCount := 0
			fileSystem.onOpen = func(path string) error {
				if !strings.HasPrefix(path, store.tables[table].directory.path) {
					return nil
				}
				// readSlot opens the missing file twice. The repair completes before the second failure returns.
				if openCount++; openCount == 2 {
					fileSystem.onOpen = nil
					model.repairGaps(t, store)
				}
				return fs.ErrNotExist
			}
			_, err := read(store)
			require.NoError(t, err)
			if len(store.entryGaps)+len(store.blockGaps) > 0 {
				t.Fatalf("entry gaps %v and block gaps %v, expected none", store.entryGaps, store.blockGaps)
			}
		})
	}
}
