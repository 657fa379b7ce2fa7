package sim

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

const (
	dataDirectory = "/data"
	segmentBytes  = 16 << 10
	sectorBytes   = 512
)

var errProcessStopped = errors.New("the process has stopped")

// disk is a node's file system and its current faults.
type disk struct {
	files *vfs.MemFS

	// writeError and readError are returned by an operation with probability errorRate.
	writeError, readError error
	errorRate             float64
	// hasUnreadableSpool makes each read of a spool file fail.
	hasUnreadableSpool bool
	// crash, if not nil, runs instead of the write that follows writesUntilCrash others.
	crash            func()
	writesUntilCrash int
	// hasDamage is set once stored data was corrupted or a read failed.
	hasDamage bool
}

// unlockedFS needs no Close after a crash, as the operating system releases the locks of a process.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (n *node) openStore(files vfs.FS) (*storage.Store, *storage.Recovered, error) {
	return storage.Open(storage.Options{
		FS: unlockedFS{files}, Directory: dataDirectory, LogID: n.log.ID, Validator: n.validator,
		SegmentBytes: segmentBytes, HotBytes: n.getHotBytes(), OpenIndex: storage.OpenMemoryIndex, Logger: n.logger,
	})
}

// injectDiskFault precedes each file operation of the process.
func (p *process) injectDiskFault(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSyncData {
		p.syncCount++
	}
	d := &p.disk
	isWrite := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose
	if isWrite && d.crash != nil && !p.isStopped {
		if d.writesUntilCrash--; d.writesUntilCrash < 0 {
			d.crash()
		}
	}
	switch {
	case p.isStopped:
		return errProcessStopped
	case isWrite && d.writeError != nil && p.drawChance(d.errorRate):
		return d.writeError
	case operation.Kind == errorfs.OpFileReadAt && d.hasUnreadableSpool && strings.Contains(operation.Path, "spool"):
		return io.ErrUnexpectedEOF
	case operation.Kind == errorfs.OpFileReadAt && d.readError != nil && p.drawChance(d.errorRate):
		d.hasDamage = true
		return d.readError
	}
	return nil
}

func (d *disk) cloneDurableState() *vfs.MemFS { return d.files.CrashClone(vfs.CrashCloneCfg{}) }

// dropUnsyncedWrites keeps the durable state and, in half of the calls, a random part of the unsynced writes.
// MemFS.CrashClone can do that too, but it draws in map order, and only whole 4 KiB blocks.
func (n *node) dropUnsyncedWrites() {
	cached, durable := n.disk.files, n.disk.cloneDurableState()
	n.disk.files = durable
	if n.drawChance(0.5) {
		return
	}
	for _, name := range listFiles(cached, dataDirectory) {
		if _, err := durable.Stat(path.Dir(name)); err != nil || n.drawChance(0.3) {
			continue
		}
		before, after := readFile(durable, name), readFile(cached, name)
		// Only numbered files are written in place. Others appear by a rename, which is atomic.
		if isNumbered := strings.Trim(path.Base(name), "0123456789") == ""; isNumbered {
			after = n.tearWrites(before, after)
		}
		file := require.Value(durable.Create(name, vfs.WriteCategoryUnspecified))
		require.Value(file.Write(after))
		requireNoError(file.Close())
	}
	n.disk.files = durable.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom(0)})
}

// tearWrites returns before with a random subset of the sectors of after, and an appended part cut at any byte.
func (s *simulation) tearWrites(before, after []byte) []byte {
	torn := slices.Concat(before, make([]byte, s.random.IntN(max(len(after)-len(before), 0)+1)))
	for offset := 0; offset < min(len(torn), len(after)); offset += sectorBytes {
		if s.drawChance(0.7) {
			copy(torn[offset:], after[offset:min(offset+sectorBytes, len(after))])
		}
	}
	return torn
}

// corruptFile removes a random file, or inverts bits in a run of its bytes. It spares the last copy of the identity,
// without which the store refuses to open.
func (n *node) corruptFile() {
	names := slices.DeleteFunc(listFiles(n.disk.files, dataDirectory), func(name string) bool { return path.Base(name) == "identity.1" })
	if len(names) == 0 {
		return
	}
	name := drawElement(n.simulation, names)
	if n.drawChance(0.15) {
		n.disk.hasDamage = true
		n.tracef("%v: remove %s", n, name)
		requireNoError(n.disk.files.Remove(name))
		return
	}
	n.invertBits(name, drawElement(n.simulation, []int{1, 1, sectorBytes, segmentBytes}))
}

// invertBits inverts one bit in each of up to byteCount consecutive bytes of the named file.
func (n *node) invertBits(name string, byteCount int) {
	content := readFile(n.disk.files, name)
	if len(content) == 0 {
		return
	}
	n.disk.hasDamage = true
	offset := n.random.IntN(len(content))
	damaged := content[offset:min(offset+byteCount, len(content))]
	for index := range damaged {
		damaged[index] ^= 1 << n.random.IntN(8)
	}
	n.tracef("%v: corrupt %d bytes of %s at offset %d", n, len(damaged), name, offset)
	file := require.Value(n.disk.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
	require.Value(file.WriteAt(damaged, int64(offset)))
	requireNoError(errors.Join(file.Sync(), file.Close()))
}

// listFiles returns the sorted paths of all files under directory, which need not exist.
func listFiles(files vfs.FS, directory string) []string {
	var paths []string
	names, _ := files.List(directory)
	slices.Sort(names)
	for _, name := range names {
		if name = path.Join(directory, name); require.Value(files.Stat(name)).IsDir() {
			paths = append(paths, listFiles(files, name)...)
		} else {
			paths = append(paths, name)
		}
	}
	return paths
}

// readFile returns nil if the file does not exist.
func readFile(files vfs.FS, name string) []byte {
	file, err := files.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	return require.Value(io.ReadAll(file))
}
