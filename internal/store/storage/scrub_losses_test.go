package storage

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/filefault"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// openOnDisk returns a store on files that has the whole history in several segments, and has read all of it.
func (h *history) openOnDisk(t *testing.T, files vfs.FS, segmentBytes int64) (*Store, Options) {
	t.Helper()
	options := makeOptions(files, OpenMemoryIndex)
	options.Directory, options.SegmentBytes = t.TempDir(), segmentBytes
	store, _ := openStore(t, options)
	for height := uint64(1); height <= h.getHeight(); height++ {
		h.appendRound(store, height)
		h.finalizeBlock(store, height)
	}
	require.NoError(t, h.saveSnapshot(store, h.getHeight()))
	scrubAll(t, store)
	h.checkComplete(t, store)
	return store, options
}

func listFaults() map[string]func(*filefault.FS, string) error {
	faults := maps.Clone(filefault.Faults)
	for _, readFault := range readFaults {
		faults[readFault.Error()] = func(files *filefault.FS, path string) error { return files.FailReads(path, readFault) }
	}
	return faults
}

func TestSyncFailsAfterTheLossOfTheOpenSegment(t *testing.T) {
	faults := listFaults()
	faults["replace with a copy"] = func(_ *filefault.FS, path string) error { return filefault.Replace(path, slices.Clone) }
	faults["rename the directory"] = func(_ *filefault.FS, path string) error {
		return os.Rename(filepath.Dir(path), filepath.Dir(path)+"-renamed")
	}
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			h, files := newHistory(2), filefault.New()
			store, options := h.openOnDisk(t, files, defaultSegmentBytes)
			require.NoError(t, applyFault(files, filepath.Join(options.Directory, logDirectoryName, formatFileNumber(0))))
			h.appendRound(store, 2)
			require.ErrorIs(t, store.Sync(), ErrCorrupt)
		})
	}
}

// The history is so long that one call of Scrub reads less than half of its entries and blocks.
func TestOneScrubFindsAllThatALostFileHeld(t *testing.T) {
	h := newHistory(2 * scrubEntryCount)
	for _, name := range []string{"log/0000000002", "entries/0000000000", "blocks/0000000000", "tree/0000000000"} {
		for faultName, applyFault := range listFaults() {
			t.Run(name+"/"+faultName, func(t *testing.T) {
				t.Parallel()
				files := filefault.New()
				store, options := h.openOnDisk(t, files, 80<<10)
				require.NoError(t, applyFault(files, filepath.Join(options.Directory, name)))
				_, err := store.Scrub(ScrubCursor{})
				if strings.HasPrefix(name, logDirectoryName) {
					require.ErrorIs(t, store.Flush(), ErrCorrupt)
					require.NoError(t, store.Close())
					if store, _ = openStore(t, options); store.HasCheckedSegments() {
						t.Error("HasCheckedSegments is true before the first scrub")
					}
					if _, err = store.Scrub(ScrubCursor{}); store.CountLostSegments() != 1 {
						t.Errorf("CountLostSegments is %d, expected 1", store.CountLostSegments())
					}
				}
				require.NoError(t, err)
				for gap, hasGap := store.GetEntryGap(); hasGap; gap, hasGap = store.GetEntryGap() {
					require.NoError(t, store.RepairEntries(h.getEntryRange(gap.First, gap.End, h.tree.Size()), h.tree.Size()))
				}
				h.repairGaps(t, store)
				for height := uint64(1); height <= h.getHeight() && store.CountLostSegments() > 0; height++ {
					store.AppendShard(makeShard(height))
					store.AppendRationale(makeDigest("rationale", height), makeContent("rationale", height))
				}
				require.NoError(t, h.saveSnapshot(store, h.getHeight()))
				require.NoError(t, store.Close())
				store, _ = openStore(t, options)
				h.checkComplete(t, store)
				if scrubAll(t, store); !store.HasCheckedSegments() || store.CountLostSegments() > 0 {
					t.Error("the repaired loss is reported again")
				}
			})
		}
	}
}

func TestCopyOfAClosedSegmentIsNoLoss(t *testing.T) {
	h := newHistory(testHeight)
	store, options := h.openOnDisk(t, vfs.Default, 1500)
	require.NoError(t, filefault.Replace(filepath.Join(options.Directory, logDirectoryName, formatFileNumber(1)), slices.Clone))
	scrubAll(t, store)
	require.NoError(t, store.Flush())
	h.checkComplete(t, store)
}

func TestSegmentOfAnEarlierReleaseIsChecked(t *testing.T) {
	files := copyGoldenFiles(t, "")
	store, _ := openStore(t, makeOptions(files, OpenPebbleIndex))
	scrubAll(t, store)
	require.NoError(t, files.Remove(firstSegmentPath))
	_, err := store.Scrub(ScrubCursor{})
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, store.Sync(), ErrCorrupt)
}

func TestUnreadableFileDoesNotPreventAStart(t *testing.T) {
	h, source := newHistory(testHeight), vfs.NewMem()
	h.writeDirectory(t, makeOptions(source, OpenPebbleIndex))
	for _, path := range listFiles(t, source, testDirectory) {
		for _, readFault := range readFaults {
			t.Run(strings.TrimPrefix(path, testDirectory)+"/"+readFault.Error(), func(t *testing.T) {
				files, clone := filefault.New(), t.TempDir()
				require.Value(vfs.Clone(source, vfs.Default, testDirectory, clone))
				require.NoError(t, files.FailReads(clone+strings.TrimPrefix(path, testDirectory), readFault))
				options := makeOptions(files, OpenPebbleIndex)
				options.Directory = clone
				checkRepair(t, h, options)
			})
		}
	}
}

func TestCorruptInodeDoesNotPreventAStart(t *testing.T) {
	h, source := newHistory(testHeight), vfs.NewMem()
	h.writeDirectory(t, makeOptions(source, OpenPebbleIndex))
	for _, path := range slices.Concat(listFiles(t, source, testDirectory), tableNames[:], []string{logDirectoryName, snapshotDirectoryName, indexDirectoryName}) {
		name := strings.TrimPrefix(path, testDirectory+"/")
		t.Run(name, func(t *testing.T) {
			files := filefault.New()
			options := makeOptions(files, OpenPebbleIndex)
			options.Directory = t.TempDir()
			require.Value(vfs.Clone(source, vfs.Default, testDirectory, options.Directory))
			require.NoError(t, files.CorruptInode(filepath.Join(options.Directory, name)))
			store, _, err := Open(options)
			if err != nil { // A failed write releases its name for the next attempt.
				store, _, err = Open(options)
			}
			require.NoError(t, err)
			require.NoError(t, store.Close())
			checkRepair(t, h, options)
		})
	}
}

func TestFileWithACorruptInodeIsReplacedAlsoAfterFsck(t *testing.T) {
	files := filefault.New()
	options := makeOptions(files, OpenMemoryIndex)
	options.Directory = t.TempDir()
	writeFiles := func(count int) {
		require.NoError(t, WriteEpochs(files, options.Directory, slices.Repeat([]*pb.EpochProof{{}}, count)))
		store, _ := openStore(t, options)
		store.AdoptRedactions(governance.State{RedactedItems: slices.Repeat([]*pb.RedactedItem{{Digest: []byte{1}}}, count)})
		require.NoError(t, errors.Join(store.Flush(), store.Close()))
	}
	writeFiles(1)
	names := []string{lockFileName, epochsFileName, redactionsFileName}
	for _, name := range names {
		require.NoError(t, files.CorruptInode(filepath.Join(options.Directory, name)))
	}
	writeFiles(2)
	for _, name := range names {
		require.NoError(t, os.Remove(filepath.Join(options.Directory, name)))
	}
	store, _ := openStore(t, options)
	if proofs, redactions := require.Value(ReadEpochs(files, options.Directory)), store.GetRedactions().GetList(); len(proofs) != 2 || countRedactions(redactions) != 2 {
		t.Errorf("the directory has %d epochs and the redactions {%v}, expected 2 of each", len(proofs), redactions)
	}
	if _, _, err := Open(options); err == nil {
		t.Error("a second Open has the lock too")
	}
}

func TestOperatorsCopyReplacesNoDirectory(t *testing.T) {
	h, files := newHistory(testHeight), vfs.NewMem()
	options := makeOptions(files, OpenPebbleIndex)
	h.writeDirectory(t, options)
	for _, name := range []string{"log.1", "log.20270110", "snapshots.1", "log.replacement-1.bak"} {
		require.NoError(t, files.MkdirAll(files.PathJoin(testDirectory, name), 0o700))
	}
	store, recovered := openStore(t, options)
	for height := getSnapshotHeight(t, recovered) + 1; height <= h.getHeight(); height++ {
		h.finalizeBlock(store, height)
	}
	h.checkComplete(t, store)
}

func TestStartSkipsOnlyTheUnreadablePageOfASegment(t *testing.T) {
	h, files := newHistory(100), vfs.NewMem()
	options := makeOptions(files, OpenMemoryIndex)
	options.SegmentBytes = defaultSegmentBytes
	store, _ := openStore(t, options)
	for height := uint64(1); height <= h.getHeight(); height++ {
		h.appendRound(store, height)
	}
	require.NoError(t, store.Sync())
	require.NoError(t, store.Close())
	options.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == firstSegmentPath && operation.Offset == 0 {
			return syscall.EIO
		}
		return nil
	}))
	_, recovered := openStore(t, options)
	if count := len(recovered.BlockIDs); count < 80 || count == 100 || recovered.Safety.GetVotedView().GetRound() != 100 {
		t.Errorf("recovered %d of 100 blocks and state {%v}, expected all but the first page", count, recovered.Safety)
	}
}

func TestExhaustedDescriptorsAreNoLoss(t *testing.T) {
	h := newHistory(testHeight)
	exhaustion := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen {
			return syscall.EMFILE
		}
		return nil
	})}
	store, _ := h.openOnDisk(t, errorfs.Wrap(vfs.Default, exhaustion), 1500)
	exhaustion.On()
	_, err := store.Scrub(ScrubCursor{})
	require.ErrorIs(t, err, syscall.EMFILE)
	exhaustion.Off()
	require.NoError(t, store.Flush())
	h.checkComplete(t, store)
}
