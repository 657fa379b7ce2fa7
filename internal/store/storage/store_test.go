package storage

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/transparency-dev/merkle/proof"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestRestartOnRealFileSystem(t *testing.T) {
	require.SkipIfShort(t)
	model := newHistory(60)
	options := Options{Directory: t.TempDir() + "/a/b", SegmentBytes: 500}
	model.writeDirectory(t, options)
	model.checkRecovery(t, options, progress{syncedHeight: 60, snapshotHeight: 56})
}

func TestAppendsAreReadableWithoutDiskAccess(t *testing.T) {
	counter, model := &operationCounter{}, newHistory(testHeight)
	store, _ := openStore(t, makeOptions(errorfs.Wrap(vfs.NewMem(), counter), OpenMemoryIndex))
	counter.count.Store(0)
	for height := range model.getHeight() {
		model.appendRound(store, height+1)
		model.finalizeBlock(store, height+1)
	}
	model.checkComplete(t, store)
	if count := counter.count.Load(); count != 0 {
		t.Fatalf("%d file system operations, expected 0", count)
	}
}

type operationCounter struct{ count, writeCount atomic.Int64 }

func (c *operationCounter) String() string { return "operationCounter" }

func (c *operationCounter) MaybeError(operation errorfs.Op) error {
	c.count.Add(1)
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		c.writeCount.Add(1)
	}
	return nil
}

func TestSyncIsOneWriteAndOneSync(t *testing.T) {
	counter, model := &operationCounter{}, newHistory(1)
	store, _ := openStore(t, makeOptions(errorfs.Wrap(vfs.NewMem(), counter), OpenMemoryIndex))
	counter.count.Store(0)
	counter.writeCount.Store(0)
	model.appendRound(store, 1)
	model.finalizeBlock(store, 1)
	require.NoError(t, store.Sync())
	require.NoError(t, store.Sync())
	// Each of the two calls of checkTail opens the segment, takes its size and reads a header.
	if count, writeCount := counter.count.Load(), counter.writeCount.Load(); count != 2+2*3 || writeCount != 2 {
		t.Fatalf("%d file system operations with %d writes and syncs, expected 8 with 2", count, writeCount)
	}
}

func TestOpenCostAndSnapshotFilesDoNotGrowWithHistory(t *testing.T) {
	measure := func(height uint64) (operationCount int64, fileCount int) {
		fs, counter := vfs.NewMem(), &operationCounter{}
		options := makeOptions(fs, OpenMemoryIndex)
		options.SegmentBytes = 1
		newHistory(height).writeDirectory(t, options)
		options.FS = errorfs.Wrap(fs, counter)
		openStore(t, options)
		return counter.count.Load(), len(listFiles(t, fs, testDirectory+"/snapshots"))
	}
	shortOperations, shortFiles := measure(22)
	// Both log sizes at the snapshot, 30 and 510, have frontiers with different numbers of nodes.
	const frontierOperations = 4 * 2
	longOperations, longFiles := measure(342)
	if longOperations > shortOperations+frontierOperations || longFiles != shortFiles {
		t.Fatalf("operations grew from %d to %d, snapshot files from %d to %d", shortOperations, longOperations, shortFiles, longFiles)
	}
}

func TestSharedSnapshotPartIsWrittenOnce(t *testing.T) {
	creationCount := 0
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, formatPartName(makeParts(0)[1])) {
			creationCount++
		}
		return nil
	}))
	newHistory(testHeight).writeDirectory(t, makeOptions(fs, OpenMemoryIndex))
	if creationCount != 1 {
		t.Fatalf("shared part was written %d times, expected 1", creationCount)
	}
}

func TestOpenRefusesDirectory(t *testing.T) {
	for expected, edit := range map[string]func(*Options){
		"expected validator 4": func(options *Options) { options.Validator = 4 },
		"of log 02":            func(options *Options) { options.LogID = signing.Digest{2} },
		"SegmentBytes is -1":   func(options *Options) { options.SegmentBytes = -1 },
		"another process":      func(options *Options) { openStore(t, *options) },
		"both missing or damaged": func(options *Options) {
			for _, name := range identityFileNames {
				flipBit(t, options.FS, testDirectory+"/"+name, 5)
			}
		},
	} {
		options := makeOptions(vfs.NewMem(), OpenMemoryIndex)
		newHistory(1).writeDirectory(t, options)
		edit(&options)
		if _, _, err := Open(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestInconsistentCallFailsStore(t *testing.T) {
	model := newHistory(2)
	for expected, call := range map[string]func(*Store){
		"firstIndex is 7":     func(store *Store) { store.Finalize(2, signing.Digest{}, 7, model.entries) },
		"already at height 1": func(store *Store) { store.SkipTo(0, 0, nil) },
		"hash 0 has 1 bytes":  func(store *Store) { store.SkipTo(9, 8, [][]byte{{1}}) },
		"shard_root":          func(store *Store) { store.AppendShard(&pb.Shard{}) },
		"never had log size":  func(store *Store) { _ = store.SaveSnapshot(1, 1, makeParts(1)) },
	} {
		store, _ := openStore(t, makeOptions(vfs.NewMem(), OpenMemoryIndex))
		model.finalizeBlock(store, 1)
		call(store)
		if err := store.Sync(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestFindKeyReturnsLowestIndex(t *testing.T) {
	for name, openIndex := range indexImplementations {
		store, _ := openStore(t, makeOptions(vfs.NewMem(), openIndex))
		entry := makeEntry(0)
		for index := range uint64(6) {
			store.Finalize(index+1, signing.Digest{}, index, []Entry{entry})
			if index%2 == 1 {
				require.NoError(t, store.SaveSnapshot(index+1, index+1, makeParts(index+1)))
			}
			if found, err := store.FindKey(entry.KeyID); found != 0 || err != nil {
				t.Fatalf("%s: FindKey = %d, %v; expected 0", name, found, err)
			}
		}
		// Neither a digest with the same prefix nor the same digest of another kind may match.
		similar := entry.KeyID
		similar[len(similar)-1]++
		for _, digest := range []signing.Digest{similar, entry.ProposalID} {
			_, err := store.FindKey(digest)
			require.ErrorIs(t, err, ErrNotFound)
		}
	}
}

func TestGetEntryRangeMatchesModel(t *testing.T) {
	model := newHistory(testHeight)
	store, _ := openStore(t, makeOptions(vfs.NewMem(), OpenMemoryIndex))
	require.NoError(t, model.runRounds(store, 1, func(progress) {}))
	for logSize := range model.tree.Size() + 1 {
		for first := range logSize {
			actual, err := store.GetEntryRange(first, 3, 1<<20, logSize)
			if err != nil || !proto.Equal(actual, model.getEntryRange(first, min(first+3, logSize), logSize)) {
				t.Fatalf("GetEntryRange(%d, 3) at log size %d differs from the model; error: %v", first, logSize, err)
			}
		}
		_, err := store.GetEntryRange(logSize, 1, 1<<20, logSize)
		require.ErrorIs(t, err, ErrNotFound)
	}
	if entries, err := store.GetEntries(1, 9, 2*len(model.entries[1].Encoded)); len(entries) != 2 {
		t.Fatalf("GetEntries returned %d entries and error %v, expected 2 entries", len(entries), err)
	}
	_, err := buildProof(store, proof.Inclusion, 0, model.tree.Size()+1)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestSkipToLeavesGapsThatSurviveRestart(t *testing.T) {
	for skipHeight := uint64(3); skipHeight < testHeight; skipHeight++ {
		fs, model := vfs.NewCrashableMem(), newHistory(testHeight)
		store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
		for height := range model.getHeight() {
			model.appendRound(store, height+1)
		}
		model.finalizeBlock(store, 1)
		require.NoError(t, model.saveSnapshot(store, 1))
		store.SkipTo(skipHeight, model.sizes[skipHeight], model.getFrontier(skipHeight))
		require.NoError(t, store.writeBuffered())
		model.checkRecovery(t, makeOptions(cloneFS(t, fs), OpenMemoryIndex), progress{testHeight, 1})

		require.NoError(t, model.saveSnapshot(store, skipHeight))
		require.NoError(t, model.saveSnapshot(store, 1))
		store, _ = openStore(t, makeOptions(fs.CrashClone(vfs.CrashCloneCfg{}), OpenMemoryIndex))
		for height := skipHeight + 1; height <= testHeight; height++ {
			model.finalizeBlock(store, height)
		}
		entryGap, _ := store.GetEntryGap()
		blockGap, _ := store.GetBlockGap()
		if entryGap != (Gap{model.sizes[1], model.sizes[skipHeight]}) || blockGap != (Gap{2, skipHeight + 1}) {
			t.Fatalf("skip to height %d: entry gap %v, block gap %v", skipHeight, entryGap, blockGap)
		}
		for index := entryGap.End; index < model.tree.Size(); index++ {
			_, err := buildProof(store, proof.Inclusion, index, model.tree.Size())
			require.NoError(t, err)
		}
		require.ErrorIs(t, model.compareReads(t, store), ErrNotFound)
		model.repairGaps(t, store)
		model.checkComplete(t, store)
	}
}

func TestSlotsCrossFileBoundary(t *testing.T) {
	options := Options{Directory: t.TempDir(), OpenIndex: OpenMemoryIndex}
	store, _ := openStore(t, options)
	const first = 1<<40 - 1
	store.SkipTo(first, first, slices.Repeat([][]byte{hashLeaf(nil)}, 40))
	store.Finalize(first+1, signing.Digest{}, first, []Entry{makeEntry(0), makeEntry(1), makeEntry(2)})
	require.NoError(t, store.SaveSnapshot(first+1, first+3, makeParts(1)))
	expected, err := store.GetEntryRange(first, 2, 1<<20, first+3)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	store, _ = openStore(t, options)
	if actual, err := store.GetEntryRange(first, 2, 1<<20, first+3); len(actual.GetEntries()) != 2 || !proto.Equal(actual, expected) {
		t.Fatalf("GetEntryRange after the restart = %v, %v; expected %v", actual, err, expected)
	}
}

func TestConcurrentUse(t *testing.T) {
	require.SkipIfShort(t)
	model := newHistory(200)
	store, _ := openStore(t, makeOptions(vfs.NewMem(), OpenPebbleIndex))
	var group sync.WaitGroup
	var cursor ScrubCursor
	for _, operation := range []func() error{store.Sync, store.Flush, func() (err error) {
		cursor, err = store.Scrub(cursor)
		return err
	}} {
		group.Go(func() {
			err := operation()
			for err == nil {
				err = operation()
			}
			if !errors.Is(err, ErrClosed) {
				t.Errorf("error = %v, expected ErrClosed", err)
			}
		})
	}
	defer group.Wait()
	defer store.Close()
	require.NoError(t, model.runRounds(store, 1, func(progress) {}))
	model.checkComplete(t, store)
}
