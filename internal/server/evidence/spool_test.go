package evidence

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"weak"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// spoolDisk creates the spool files of one node.
type spoolDisk struct {
	files  []*spoolTestFile
	isFull bool
}

type spoolTestFile struct {
	disk     *spoolDisk
	data     []byte
	isClosed bool
}

func (d *spoolDisk) createFile(uint64) (SpoolFile, error) {
	d.files = append(d.files, &spoolTestFile{disk: d})
	return d.files[len(d.files)-1], nil
}

func (d *spoolDisk) countOpenBytes() (byteCount int) {
	for _, file := range d.files {
		if !file.isClosed {
			byteCount += len(file.data)
		}
	}
	return byteCount
}

func (f *spoolTestFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.isFull {
		return 0, errors.New("no space left on device")
	}
	f.data = append(f.data[:offset], data...)
	return len(data), nil
}

func (f *spoolTestFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.isClosed {
		return 0, fs.ErrClosed
	}
	return copy(data, f.data[offset:]), nil
}

func (f *spoolTestFile) Close() error {
	f.isClosed = true
	return nil
}

// spoolFixture has a reader whose spool takes every recycled bundle. Node 3 gets no push.
type spoolFixture struct {
	*cluster
	disk        spoolDisk
	reader      *node
	submissions []submission
	unpackFuncs []func() (*bundle.Bundle, error)
}

func newSpoolFixture(t *testing.T) *spoolFixture {
	t.Parallel()
	f := &spoolFixture{cluster: newCluster(t, 4)}
	f.reader, f.intercept = f.nodes[1], dropPushesTo(3)
	f.reader.spool = &spool{capacityBytes: 1 << 20, segments: map[*spoolSegment]struct{}{}}
	f.reader.config.CreateSpoolFile = f.disk.createFile
	f.reader.config.GetFreeMemoryBytes = func() int64 { return 10 * pendingAttemptBytes }
	return f
}

// recycleBundles includes bundles whose push omits a shared item, and runs the next sweep.
func (f *spoolFixture) recycleBundles(count int) {
	for range count {
		s := f.nodes[0].pushNewBundle(sharedItem)
		f.reader.Retain(s.id)
		f.submissions, f.unpackFuncs = append(f.submissions, s), append(f.unpackFuncs, f.reader.RecycleBundle(s.id))
	}
	f.runFor(2 * sweepInterval)
}

func (f *spoolFixture) requireBundles() {
	f.t.Helper()
	for index, s := range f.submissions {
		if !proto.Equal(require.Value(f.unpackFuncs[index]()).GetEvidence(), s.bundle.GetEvidence()) {
			f.t.Fatalf("bundle %d differs from the pushed one", index)
		}
	}
}

func TestSpooledBundleIsUnpackedCheckedAndServed(t *testing.T) {
	f := newSpoolFixture(t)
	f.recycleBundles(12)
	if usedBytes := f.reader.memory.held.usedBytes; usedBytes > 12*2*recordOverhead || f.disk.countOpenBytes() == 0 {
		t.Fatalf("the reader holds %d bytes and has spooled %d, expected only records in memory", usedBytes, f.disk.countOpenBytes())
	}
	f.requireBundles()
	last := f.submissions[len(f.submissions)-1]
	f.reader.records[last.id].isChecked = false
	f.requireFor(requireInterval, last, f.getAllValidators(), true, f.reader)
	if !f.reader.records[last.id].isChecked {
		t.Fatal("the reader has not checked the spooled bundle")
	}
	f.nodes[0].isStopped, f.nodes[2].isStopped = true, true // Too few shards remain.
	f.requireFor(10*requireInterval, last, f.getAllValidators(), false, f.nodes[3])
	f.nodes[3].expectComplete(last)
}

func TestDetachedBundleKeepsNoServiceReachable(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	reader, s := c.nodes[1], c.nodes[0].pushNewBundle(sharedItem)
	reader.Retain(s.id)
	unpack, recycle := reader.DetachBundle(s.id)
	service, spool := weak.Make(reader.Service), weak.Make(reader.spool)
	if runtime.GC(); service.Value() != nil || spool.Value() != nil {
		t.Errorf("reachable: the Service %t, its spool %t; expected neither", service.Value() != nil, spool.Value() != nil)
	}
	if recycle(); !proto.Equal(require.Value(unpack()).GetEvidence(), s.bundle.GetEvidence()) {
		t.Error("the unpacked bundle differs from the pushed one")
	}
}

func TestSpoolFreesEachSegmentWithItsLastBundle(t *testing.T) {
	f := newSpoolFixture(t)
	for range 4 {
		f.recycleBundles(6)
	}
	allBytes := f.disk.countOpenBytes()
	for _, s := range f.submissions[1:] {
		f.reader.Release(s.id)
	}
	f.submissions = f.submissions[:1]
	if f.runFor(2 * sweepInterval); f.disk.countOpenBytes() > allBytes/2 {
		t.Fatalf("%d of %d bytes remain for one bundle, expected one segment", f.disk.countOpenBytes(), allBytes)
	}
	f.requireBundles()
	f.reader.Release(f.submissions[0].id)
	if f.runFor(2 * sweepInterval); f.disk.countOpenBytes() > 0 || f.reader.memory.held.usedBytes > 0 {
		t.Fatalf("%d bytes remain on disk and %d in memory, expected 0", f.disk.countOpenBytes(), f.reader.memory.held.usedBytes)
	}
}

func TestFullDiskKeepsBundlesInMemoryAndLowersTheFreeSlots(t *testing.T) {
	f := newSpoolFixture(t)
	f.disk.isFull = true
	f.recycleBundles(spoolSampleCount)
	if f.requireBundles(); f.reader.CountFreeSlots() >= 9 {
		t.Fatalf("CountFreeSlots is %d with a full disk, expected less than 9", f.reader.CountFreeSlots())
	}
	f.disk.isFull = false
	f.runFor(spoolRetryDelay + sweepInterval)
	if f.requireBundles(); f.reader.CountFreeSlots() != 10 || f.reader.spool.residentBytes > 0 {
		t.Fatalf("CountFreeSlots is %d with %d resident bytes, expected 10 and 0", f.reader.CountFreeSlots(), f.reader.spool.residentBytes)
	}
}

func TestCorruptSpoolGivesAnErrorAndNoBundle(t *testing.T) {
	f := newSpoolFixture(t)
	f.recycleBundles(1)
	data := f.disk.files[0].data
	data[len(data)/2] ^= 1
	_, err := f.unpackFuncs[0]()
	require.ErrorContains(t, err, "from the spool")
}

func TestIncompressibleContentsCountAsUnpacked(t *testing.T) {
	f := newSpoolFixture(t)
	const itemBytes = 900 << 10
	f.reader.memory.memoryBytes = unpackedMemoryDivisor * itemBytes / 2
	s := f.nodes[0].pushNewBundle(bundle.Item{Name: "large", Kind: "blob", Content: generateRandomBytes(1, itemBytes)})
	if f.reader.HasMemoryForContents() {
		t.Fatalf("%d bytes count as unpacked, expected at least %d", f.reader.unpackedBytes, itemBytes)
	}
	if f.reader.RecycleBundle(s.id); f.reader.unpackedBytes != 0 {
		t.Fatalf("%d bytes count as unpacked after RecycleBundle, expected 0", f.reader.unpackedBytes)
	}
}

func TestUnreadableBundleIsLoggedAndFetchedAgain(t *testing.T) {
	f := newSpoolFixture(t)
	var output bytes.Buffer
	f.reader.config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	f.recycleBundles(3)
	clear(f.disk.files[0].data)
	for index, s := range f.submissions {
		if _, err := f.unpackFuncs[index](); err == nil || f.reader.HasBundle(s.id) {
			t.Fatalf("bundle %d has the error %v after its erasure, expected one and a missing bundle", index, err)
		}
		f.requireFor(10*requireInterval, s, f.getAllValidators(), false, f.reader)
	}
	f.requireBundles()
	if count := strings.Count(output.String(), "unreadable in the spool"); count != 1 {
		t.Fatalf("the log has %d warnings, expected 1: %s", count, &output)
	}
	for _, s := range f.submissions {
		f.reader.Release(s.id)
	}
	if f.runFor(2 * sweepInterval); f.disk.countOpenBytes() > 0 || f.reader.memory.held.usedBytes > 0 {
		t.Fatalf("%d bytes remain on disk and %d in memory, expected 0",
			f.disk.countOpenBytes(), f.reader.memory.held.usedBytes)
	}
}

func TestBundlesStayInMemoryWhileTheHeapHasRoom(t *testing.T) {
	f := newSpoolFixture(t)
	const memoryBytes = 1 << 20
	freeBytes := int64(memoryBytes / 2)
	f.reader.spool = newSpool(memoryBytes)
	f.reader.config.GetFreeMemoryBytes = func() int64 { return freeBytes }
	for f.reader.spool.residentBytes <= 2*memoryBytes/residentMemoryDivisor && len(f.disk.files) == 0 {
		f.recycleBundles(1)
	}
	if len(f.disk.files) > 0 {
		t.Fatalf("the spool has a file at %d resident bytes, expected none beside a small heap", f.reader.spool.residentBytes)
	}
	freeBytes = memoryBytes / 8
	f.runFor(2 * sweepInterval)
	if residentBytes := f.reader.spool.residentBytes; residentBytes > memoryBytes/residentMemoryDivisor {
		t.Fatalf("%d bytes are resident beside a large heap, expected at most %d",
			residentBytes, memoryBytes/residentMemoryDivisor)
	}
	f.requireBundles()
}

func TestSpoolWritesSmallAndLargeBundlesInOneBatch(t *testing.T) {
	f := newSpoolFixture(t)
	f.reader.spool.capacityBytes = 1 << 30
	for index, size := range []int{100, 300 << 10, 300 << 10, 100, maxSpoolWriteBytes + 1} {
		s := f.nodes[0].pushNewBundle(bundle.Item{Name: "blob", Kind: "blob", Content: generateRandomBytes(index, size)})
		f.reader.Retain(s.id)
		f.submissions = append(f.submissions, s)
	}
	f.submissions[3], f.submissions[4] = f.submissions[4], f.submissions[3]
	for _, s := range f.submissions {
		f.unpackFuncs = append(f.unpackFuncs, f.reader.RecycleBundle(s.id))
	}
	f.runFor(2 * sweepInterval)
	if residentBytes := f.reader.spool.residentBytes; residentBytes > 0 {
		t.Fatalf("%d bytes are resident, expected 0", residentBytes)
	}
	f.requireBundles()
}
