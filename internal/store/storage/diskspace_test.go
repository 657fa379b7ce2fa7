package storage

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// boundedDisk refuses writes while its files have at least capacityBytes.
type boundedDisk struct {
	vfs.FS
	t             *testing.T
	files         *vfs.MemFS
	capacityBytes uint64
}

func newBoundedDisk(t *testing.T, capacityBytes uint64) *boundedDisk {
	disk := &boundedDisk{t: t, files: vfs.NewMem(), capacityBytes: capacityBytes}
	disk.FS = errorfs.Wrap(disk.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && disk.measureFiles() >= disk.capacityBytes {
			return syscall.ENOSPC
		}
		return nil
	}))
	return disk
}

func (d *boundedDisk) measureFiles() (sizeBytes uint64) {
	for _, path := range listFiles(d.t, d.files, testDirectory) {
		sizeBytes += uint64(require.Value(d.files.Stat(path)).Size())
	}
	return sizeBytes
}

func (d *boundedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.capacityBytes - min(d.capacityBytes, d.measureFiles())}, nil
}

const diskTestHotBytes = 20 * windowTestBytes

// fillDiskAfterHistory stores h below the threshold of eviction, fills the disk, and returns the store that opens without the reserve file.
func fillDiskAfterHistory(t *testing.T, h *history) (*Store, *boundedDisk) {
	disk := newBoundedDisk(t, 2*diskTestHotBytes)
	options := makeOptions(disk, OpenMemoryIndex)
	options.HotBytes = diskTestHotBytes
	store, _ := openStore(t, options)
	h.runWithLowWatermark(t, store, 1, func(position Position) {
		store.SetLowWatermark(Position{Height: position.Height}, position)
		require.NoError(t, store.Flush())
	})
	require.NoError(t, store.Close())
	disk.capacityBytes = disk.measureFiles()
	_, _, err := Open(options)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, ReleaseReserve(options))
	store, _ = openStore(t, options)
	return store, disk
}

func TestFullDiskOpensAndEvictsOnlyAfterTheArchiveIsChecked(t *testing.T) {
	h := newHistory(windowTestHeight)
	store, disk := fillDiskAfterHistory(t, h)
	end := Position{h.sizes[windowTestHeight], windowTestHeight + 1}
	for _, step := range []struct {
		evictionLimit                *Position
		isSuspended, expectsEviction bool
	}{{nil, false, false}, {&Position{}, false, false}, {&end, true, false}, {&end, false, true}} {
		store.SetLowWatermark(Position{Height: end.Height}, end)
		store.SuspendEviction(step.isSuspended)
		if step.evictionLimit != nil {
			store.SetEvictionLimit(*step.evictionLimit)
		}
		for range 10 {
			require.NoError(t, store.Flush())
		}
		if _, err := store.GetEntries(0, 1, 0); errors.Is(err, ErrArchived) != step.expectsEviction || err != nil && !step.expectsEviction {
			t.Fatalf("after %+v, reading entry 0 returns %v", step, err)
		}
		if usage := store.GetWindowUsage(); usage.IsDiskNearlyFull == step.expectsEviction {
			t.Errorf("after %+v, IsDiskNearlyFull is %t", step, usage.IsDiskNearlyFull)
		}
	}
	if count := store.window.countTrimmed(); count == len(store.window.Partitions)-1 {
		t.Errorf("%d of %d partitions are trimmed, expected eviction to end once an eighth of the window is free", count, len(store.window.Partitions))
	}
	h.checkSuffix(t, store, windowTestHeight-8)
	require.Value(disk.Stat(disk.PathJoin(testDirectory, reserveFileName)))
}

// checkSmallDisk stores a history that fits into the hot window, but not onto the disk. It confirms each eviction candidate,
// and without hasObjectStore only an urgent one, as the archive does.
func checkSmallDisk(t *testing.T, isSuspended, hasObjectStore bool) error {
	h := newHistory(windowTestHeight)
	options := makeOptions(newBoundedDisk(t, diskTestHotBytes/2), OpenMemoryIndex)
	options.HotBytes = diskTestHotBytes
	store, _ := openStore(t, options)
	store.SuspendEviction(isSuspended)
	store.SetEvictionLimit(Position{})
	for height := uint64(1); height <= h.getHeight(); height++ {
		h.appendRound(store, height)
		h.finalizeBlock(store, height)
		if number, isFound := store.GetUnsettledPartition(); isFound {
			store.SettlePartitions(number)
		}
		var archived Position
		if hasObjectStore {
			archived = Position{h.sizes[height], height + 1}
		}
		store.SetLowWatermark(Position{Height: height + 1}, archived)
		if candidate, isFound := store.FindEvictionCandidate(); isFound && (hasObjectStore || candidate.IsUrgent) {
			store.SetEvictionLimit(candidate.End)
		}
		if err := errors.Join(h.saveSnapshot(store, height), store.Flush()); err != nil {
			return fmt.Errorf("store height %d: %w", height, err)
		}
	}
	return nil
}

func TestSmallDiskEvictsBeforeItFills(t *testing.T) {
	for _, hasObjectStore := range []bool{true, false} {
		require.NoError(t, checkSmallDisk(t, false, hasObjectStore))
		require.ErrorIs(t, checkSmallDisk(t, true, hasObjectStore), syscall.ENOSPC)
	}
}
