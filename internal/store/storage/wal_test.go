package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// allocationFS adds the length of each preallocation to allocatedBytes.
type allocationFS struct {
	vfs.FS
	allocatedBytes *int64
}

type allocationFile struct {
	vfs.File
	allocatedBytes *int64
}

func (f allocationFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return allocationFile{file, f.allocatedBytes}, err
}

func (f allocationFile) Preallocate(_, length int64) error {
	*f.allocatedBytes += length
	return nil
}

func TestPreallocationStaysWithinTheMarginOfASmallWindow(t *testing.T) {
	var allocatedBytes int64
	options := makeOptions(allocationFS{vfs.NewMem(), &allocatedBytes}, OpenMemoryIndex)
	options.HotBytes, options.SegmentBytes = 64<<20, defaultSegmentBytes
	store, _ := openStore(t, options)
	for height := range uint64(partitionsPerWindow) {
		store.log.startSegment()
		store.AppendShard(makeShard(height))
		require.NoError(t, store.Sync())
	}
	if limit := int64(options.HotBytes / partitionsPerWindow / 4); allocatedBytes == 0 || allocatedBytes > limit {
		t.Errorf("%d bytes are preallocated, expected 1 to %d", allocatedBytes, limit)
	}
}

func TestRepeatedStartsPreallocateLittle(t *testing.T) {
	const startCount = 20
	var allocatedBytes int64
	options := makeOptions(allocationFS{vfs.NewMem(), &allocatedBytes}, OpenMemoryIndex)
	options.SegmentBytes = defaultSegmentBytes
	for height := range uint64(startCount) {
		store, _ := openStore(t, options)
		store.AppendSafety(makeSafety(height))
		require.NoError(t, store.Sync())
		require.NoError(t, store.Close())
	}
	if limit := int64(startCount * 100 << 10); allocatedBytes > limit {
		t.Errorf("%d starts preallocated %d bytes, expected at most %d", startCount, allocatedBytes, limit)
	}
}
