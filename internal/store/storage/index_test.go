package storage

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// testIndexHotBytes gives filters of 4 KiB.
const testIndexHotBytes = 16 << 20

// TestFiltersHideNoKey looks up every key after each write and restart, before and after the filters are loaded.
func TestFiltersHideNoKey(t *testing.T) {
	const keysPerRun, partitionCount = 2000, 3
	fs, random := vfs.NewMem(), newRandom()
	drawKey := func() indexKey {
		digest := makeDigest("key", random.Uint64())
		return makePartitionKey(random.Uint32N(partitionCount), indexKey(digest[:]))
	}
	var written []indexPair
	for range 4 {
		index := require.Value(OpenPebbleIndex(fs, testDirectory, testIndexHotBytes, slog.New(slog.DiscardHandler))).(*pebbleIndex)
		checkWritten := func() {
			for _, pair := range written {
				if _, isFound, err := index.findValue(pair.key); !isFound {
					t.Fatalf("key %x is not found, error %v", pair.key, err)
				}
			}
		}
		checkWritten()
		for range keysPerRun {
			written = append(written, indexPair{key: drawKey()})
		}
		require.NoError(t, index.writeValues(sortPairs(written[len(written)-keysPerRun:])))
		index.filterLoader.Wait()
		checkWritten()
		falsePositiveCount := 0
		for range keysPerRun {
			if index.filters.mayContainKey(drawKey()) {
				falsePositiveCount++
			}
		}
		if falsePositiveCount > keysPerRun/40 {
			t.Errorf("the filters pass %d of %d absent keys, expected at most 2.5%%", falsePositiveCount, keysPerRun)
		}
		index.filters.removeBelow(makePartitionKey(partitionCount-1, indexKey{}))
		if filterCount := len(index.filters.byPartition); filterCount != 1 {
			t.Errorf("%d filters remain, expected 1", filterCount)
		}
		require.NoError(t, index.close())
	}
}

func TestPebbleIndexSurvivesCrashDuringOpen(t *testing.T) {
	openIndex := func(fs vfs.FS) Index {
		index, err := OpenPebbleIndex(fs, testDirectory, testIndexHotBytes, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return index
	}
	fs, pair := vfs.NewCrashableMem(), indexPair{indexKey{1}, indexValue{2}}
	index := openIndex(fs)
	require.NoError(t, index.writeValues([]indexPair{pair}))
	require.NoError(t, index.close())
	// Each Open rotates the MANIFEST, and each crash keeps another subset of the directory entries.
	recorder := &crashRecorder{current: crashState{fs: fs}, random: newRandom()}
	for range 30 {
		require.NoError(t, openIndex(recorder.getFS()).close())
	}
	for _, state := range recorder.states {
		index := openIndex(state.fs)
		if value, _, err := index.findValue(pair.key); value != pair.value {
			t.Fatalf("findValue = %v, %v; expected %v", value, err, pair.value)
		}
		require.NoError(t, index.close())
	}
}

func TestSortPairsKeepsTheSmallestValueOfEachKey(t *testing.T) {
	random := newRandom()
	for _, pairCount := range []int{1, 7, 8, 1000} {
		pairs, smallest := make([]indexPair, pairCount), map[indexKey]indexValue{}
		for i := range pairs {
			digest := makeDigest("key", random.Uint64N(300))
			pairs[i] = indexPair{makePartitionKey(random.Uint32N(3), indexKey(digest[:])), encodeNumber(random.Uint64())}
			if value, isFound := smallest[pairs[i].key]; !isFound || isLess(pairs[i].value, value) {
				smallest[pairs[i].key] = pairs[i].value
			}
		}
		sorted := sortPairs(pairs)
		isWrong := func(pair indexPair) bool { return smallest[pair.key] != pair.value }
		if len(sorted) != len(smallest) || !slices.IsSortedFunc(sorted, comparePairs) || slices.ContainsFunc(sorted, isWrong) {
			t.Errorf("sortPairs(%v) = %v", pairs, sorted)
		}
	}
}

func TestNoPebbleTableSpansTwoPartitions(t *testing.T) {
	index := require.Value(OpenPebbleIndex(vfs.NewMem(), testDirectory, testIndexHotBytes, slog.New(slog.DiscardHandler))).(*pebbleIndex)
	defer index.close()
	checkTables := func() {
		for _, table := range slices.Concat(require.Value(index.db.SSTables())...) {
			if bytes.Compare(table.Largest.UserKey, findPartitionEnd(table.Smallest.UserKey)) >= 0 {
				t.Errorf("a table has the keys from %x to %x", table.Smallest.UserKey, table.Largest.UserKey)
			}
		}
	}
	for range 3 {
		require.NoError(t, index.writeValues([]indexPair{{key: makePartitionKey(0, indexKey{})}, {key: makePartitionKey(1, indexKey{})}}))
	}
	checkTables()
	require.NoError(t, index.db.Compact(t.Context(), []byte{0}, []byte{1}, false))
	checkTables()
}

// A hang is the symptom: Pebble retries a failed flush without end.
func TestPebbleIndexOpensAfterTheDiskWasFull(t *testing.T) {
	logger, pair := slog.New(slog.DiscardHandler), indexPair{indexKey{1}, indexValue{2}}
	for allowedWriteCount, hasFailed := int64(0), true; hasFailed; allowedWriteCount++ {
		fs := vfs.NewMem()
		index := require.Value(OpenPebbleIndex(fs, testDirectory, testIndexHotBytes, logger))
		require.NoError(t, errors.Join(index.writeValues([]indexPair{pair}), index.close()))

		// A full disk still creates, renames and removes files.
		var writeCount atomic.Int64
		full := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && writeCount.Add(1) > allowedWriteCount {
				return syscall.ENOSPC
			}
			return nil
		}))
		index, err := OpenPebbleIndex(full, testDirectory, testIndexHotBytes, logger)
		if err == nil {
			err = errors.Join(index.writeValues([]indexPair{{indexKey{3}, indexValue{4}}}), index.removeBelow(indexKey{0, 1}), index.close())
		}
		if hasFailed = err != nil; hasFailed {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}

		index = require.Value(OpenPebbleIndex(fs, testDirectory, testIndexHotBytes, logger))
		if value, _, err := index.findValue(pair.key); value != pair.value {
			t.Fatalf("after %d writes findValue = %v, %v; expected %v", allowedWriteCount, value, err, pair.value)
		}
		require.NoError(t, index.close())
	}
}
