package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

type pebbleIndex struct {
	directory     directory
	db            *pebble.DB
	guard         *pebbleGuard
	writerOptions sstable.WriterOptions
	isCorrupt     atomic.Bool
	filters       *partitionFilters
	// filterLoader runs until the filters are complete or isClosing is set.
	filterLoader sync.WaitGroup
	isClosing    atomic.Bool
}

// OpenPebbleIndex opens the production Index. Corruption that it finds later fails the store, and
// closing the store then deletes the index, so that the next Open registers it as lost.
func OpenPebbleIndex(fs vfs.FS, path string, hotBytes uint64, logger *slog.Logger) (Index, error) {
	index := &pebbleIndex{directory: directory{fs, path}}
	err := index.checkInodes()
	if err == nil {
		err = index.openDatabase(hotBytes, logger)
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); err != nil && (!isErrno || errno == syscall.ENOENT || index.isCorrupt.Load()) {
		logger.Error("deleting the unreadable index", "path", path, "error", err)
		if err = index.removeFiles(); err == nil {
			err = index.openDatabase(hotBytes, logger)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open index: %w", err)
	}
	return index, nil
}

// checkInodes precedes Pebble, which would fail only when it reads or deletes such a file.
func (p *pebbleIndex) checkInodes() error {
	names, _ := p.directory.fs.List(p.directory.path) // Pebble reports that error.
	if index := slices.IndexFunc(names, p.directory.hasCorruptInode); index >= 0 {
		return fmt.Errorf("%w: the inode of %s", ErrCorrupt, names[index])
	}
	return nil
}

func (p *pebbleIndex) removeFiles() error {
	err := p.directory.fs.RemoveAll(p.directory.path)
	if IsReadFault(err) {
		_, err = p.directory.moveAside()
	}
	return err
}

func (p *pebbleIndex) openDatabase(hotBytes uint64, logger *slog.Logger) (err error) {
	guard := newPebbleGuard(p.directory.fs, logger, func(err error) { _ = p.recordCorruption(err) })
	p.guard = guard
	p.isCorrupt.Store(false)
	options := &pebble.Options{
		FS:                    guard,
		Logger:                guard,
		FormatMajorVersion:    pebble.FormatVirtualSSTables, // Its row blocks compact faster than columnar ones.
		DisableWAL:            true,
		CacheSize:             8 << 20,
		MemTableSize:          64 << 10, // It stays empty.
		DisableTableStats:     true,     // They only guide the compaction of deletions.
		MaxOpenFiles:          128,
		L0CompactionThreshold: 24,            // Every validator writes a key, and only the ingress and the checkers read it.
		L0StopWritesThreshold: math.MaxInt32, // A write stall never ends while compactions fail.
		Merger:                &pebble.Merger{Name: "declog.minimum.v1", Merge: newMinimumMerger},
		EventListener: &pebble.EventListener{
			BackgroundError: guard.recordFailure,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = p.recordCorruption(info.Details) },
		},
	}
	// A lookup reads a table's whole filter, and those of the lower levels would not fit in the cache.
	options.Levels[0].FilterPolicy, options.Levels[1].FilterPolicy = bloom.FilterPolicy(10), pebble.NoFilterPolicy
	// With large tables, the default hot window needs fewer than MaxOpenFiles.
	options.TargetFileSizes[0], options.TargetFileSizes[1] = 32<<20, 32<<20
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	// No table spans two partitions. With DisableTableStats, Pebble never frees the metadata of a table that Excise has cut.
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, findPartitionEnd(startKey), nil
	}
	options.EnsureDefaults()
	p.writerOptions = options.MakeWriterOptions(0, options.FormatMajorVersion.MaxTableFormat())
	if err := p.removeEmptyLogs(); err != nil {
		return err
	}
	if p.db, err = pebble.Open(p.directory.path, options); err != nil {
		return errors.Join(guard.getFailure(), err)
	}
	p.filters = newPartitionFilters(hotBytes)
	if err = guard.getFailure(); err == nil {
		err = p.startLoadingFilters()
	}
	if err != nil {
		return errors.Join(err, p.db.Close())
	}
	return nil
}

// startLoadingFilters fills the filters of the stored partitions in the background, so that Open does not wait for them.
// Lookups in a partition go to the tables until its filter is complete, and for good if a read fails.
func (p *pebbleIndex) startLoadingFilters() error {
	iterator, err := p.db.NewIter(nil)
	if err != nil {
		return err
	}
	var firstKeys [][]byte
	for isValid := iterator.First(); isValid; isValid = iterator.SeekGE(findPartitionEnd(iterator.Key())) {
		firstKeys = append(firstKeys, bytes.Clone(iterator.Key()))
		p.filters.getOrCreateFilter(iterator.Key()).isLoading.Store(true)
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	p.filterLoader.Go(func() {
		for _, firstKey := range firstKeys {
			if err := p.loadFilter(firstKey); err != nil {
				p.guard.Errorf("load a key filter: %v", err)
			}
		}
	})
	return nil
}

func (p *pebbleIndex) loadFilter(firstKey []byte) error {
	filter := p.filters.getOrCreateFilter(firstKey)
	iterator, err := p.db.NewIter(&pebble.IterOptions{LowerBound: firstKey, UpperBound: findPartitionEnd(firstKey)})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && !p.isClosing.Load(); iterator.Next() {
		filter.addKey(iterator.Key())
	}
	filter.isLoading.Store(iterator.Valid() || iterator.Error() != nil)
	return iterator.Close()
}

// removeEmptyLogs deletes the log files that Pebble creates despite DisableWAL. For each, pebble.Open would flush an
// empty memtable, and it retries a failed flush without end.
func (p *pebbleIndex) removeEmptyLogs() error {
	names, err := p.directory.fs.List(p.directory.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".log") {
			err = p.directory.fs.Remove(p.directory.getPath(name))
		}
	}
	return err
}

func (p *pebbleIndex) recordCorruption(cause error) error {
	err := fmt.Errorf("%w: index: %w", ErrCorrupt, cause)
	p.isCorrupt.Store(true)
	p.guard.recordFailure(err)
	return err
}

func (p *pebbleIndex) findValue(key indexKey) (indexValue, bool, error) {
	if !p.filters.mayContainKey(key) {
		return indexValue{}, false, nil
	}
	stored, closer, err := p.db.Get(bytes.Clone(key[:])) // The copy keeps key on the stack.
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return indexValue{}, false, nil
	case pebble.IsCorruptionError(err):
		return indexValue{}, false, p.recordCorruption(err)
	case err != nil:
		return indexValue{}, false, err
	}
	var value indexValue
	copy(value[:], stored)
	return value, true, closer.Close()
}

// writeValues ingests one table per partition, which is cheaper than inserting the keys into a memtable and flushing that.
func (p *pebbleIndex) writeValues(pairs []indexPair) error {
	var paths []string
	for len(pairs) > 0 {
		end := findPartitionEnd(pairs[0].key[:])
		count := sort.Search(len(pairs), func(i int) bool { return bytes.Compare(pairs[i].key[:], end) >= 0 })
		// The next write replaces a file that a crash has left.
		path := p.directory.getPath(fmt.Sprint("ingested-", len(paths), temporarySuffix))
		if err := p.writeTable(path, pairs[:count]); err != nil {
			return err
		}
		paths, pairs = append(paths, path), pairs[count:]
	}
	err := p.db.Ingest(context.Background(), paths) // It syncs the directory and the MANIFEST.
	if pebble.IsCorruptionError(err) {
		return p.recordCorruption(err)
	}
	return errors.Join(p.getFailure(), err)
}

func (p *pebbleIndex) writeTable(path string, pairs []indexPair) error {
	file, err := p.guard.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), p.writerOptions)
	filter := p.filters.getOrCreateFilter(pairs[0].key[:])
	for i := 0; i < len(pairs) && err == nil; i++ {
		filter.addKey(pairs[i].key[:])
		err = writer.Merge(pairs[i].key[:], pairs[i].value[:])
	}
	return errors.Join(err, writer.Close()) // Close syncs the file.
}

// findPartitionEnd returns the first key of the partition after that of key.
func findPartitionEnd(key []byte) []byte {
	end := makePartitionKey(binary.BigEndian.Uint32(key)+1, indexKey{})
	return end[:]
}

// removeBelow drops whole tables, and so frees their space without a compaction.
func (p *pebbleIndex) removeBelow(end indexKey) error {
	p.filters.removeBelow(end)
	err := p.db.Excise(context.Background(), pebble.KeyRange{Start: make([]byte, len(end)), End: end[:]})
	return errors.Join(p.guard.getFailure(), err)
}

func (p *pebbleIndex) getFailure() error { return p.guard.getFailure() }

func (p *pebbleIndex) close() error {
	p.isClosing.Store(true)
	p.filterLoader.Wait()
	err := p.db.Close()
	if p.isCorrupt.Load() {
		err = errors.Join(err, p.removeFiles())
	}
	return err
}

// minimumMerger implements pebble.ValueMerger by keeping the smallest operand.
type minimumMerger struct{ minimum indexValue }

func newMinimumMerger(_, value []byte) (pebble.ValueMerger, error) {
	merger := &minimumMerger{}
	copy(merger.minimum[:], value)
	return merger, nil
}

func (m *minimumMerger) MergeNewer(value []byte) error {
	var operand indexValue
	if copy(operand[:], value); isLess(operand, m.minimum) {
		m.minimum = operand
	}
	return nil
}

func (m *minimumMerger) MergeOlder(value []byte) error { return m.MergeNewer(value) }

func (m *minimumMerger) Finish(bool) ([]byte, io.Closer, error) { return m.minimum[:], nil, nil }
