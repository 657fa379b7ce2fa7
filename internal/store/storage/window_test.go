package storage

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/internal/require"
)

const (
	windowTestHeight = 200
	windowTestBytes  = 16 << 10
)

// runWithLowWatermark stores the heights from firstHeight on, and calls setLowWatermark after each.
func (h *history) runWithLowWatermark(t *testing.T, store *Store, firstHeight uint64, setLowWatermark func(Position)) {
	for height := firstHeight; height <= h.getHeight(); height++ {
		h.appendRound(store, height)
		h.finalizeBlock(store, height)
		if number, isFound := store.GetUnsettledPartition(); isFound {
			store.SettlePartitions(number)
		}
		setLowWatermark(Position{h.sizes[height], height + 1})
		if height%2 == 0 {
			require.NoError(t, h.saveSnapshot(store, height))
		}
	}
}

func openWindowStore(t *testing.T, fs vfs.FS, openIndex OpenIndexFunc) (*Store, *Recovered) {
	options := makeOptions(fs, openIndex)
	options.HotBytes = windowTestBytes
	return openStore(t, options)
}

// checkSuffix requires all data from firstHeight on, with proofs and keys.
func (h *history) checkSuffix(t *testing.T, store *Store, firstHeight uint64) {
	t.Helper()
	for height := firstHeight; height <= h.getHeight(); height++ {
		_, blockErr := store.GetBlock(height)
		_, shardErr := store.GetShard(makeDigest("shard", height))
		require.NoError(t, errors.Join(blockErr, shardErr))
	}
	for index := h.sizes[firstHeight-1]; index < h.tree.Size(); index++ {
		hashes, err := buildProof(store, proof.Inclusion, index, h.tree.Size())
		require.NoError(t, err)
		require.NoError(t, proof.VerifyInclusion(rfc6962.DefaultHasher, index, h.tree.Size(), h.tree.LeafHash(index), hashes, h.tree.Hash()))
		if found, err := store.FindKey(h.entries[index].KeyID); err != nil || found != index {
			t.Fatalf("FindKey of entry %d returned %d and error %v", index, found, err)
		}
	}
}

func TestEvictionBoundsTheDirectory(t *testing.T) {
	for name, openIndex := range indexImplementations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, fs := newHistory(windowTestHeight), vfs.NewCrashableMem()
			store, _ := openWindowStore(t, fs, openIndex)
			h.runWithLowWatermark(t, store, 1, func(position Position) { store.SetLowWatermark(position, position) })
			logBytes := 0
			for _, path := range listFiles(t, fs, testDirectory+"/"+logDirectoryName) {
				logBytes += len(readFile(t, fs, path))
			}
			if usage := store.GetWindowUsage(); usage.IsFull || logBytes > windowTestBytes || store.GetStoredBytes() < 5*windowTestBytes {
				t.Fatalf("the log has %d bytes after %d were written, and the usage is %+v", logBytes, store.GetStoredBytes(), usage)
			}
			if _, isFound, err := store.index.findValue(makePartitionKey(0, store.deriveKey(keyProposal, h.entries[0].ProposalID))); isFound || err != nil {
				t.Errorf("the index still has a key of the first partition, error %v", err)
			}

			// The fallback to the previous snapshot needs no deleted file, and the tree's slots below the window are dispensable.
			crashed := fs.CrashClone(vfs.CrashCloneCfg{})
			flipBit(t, crashed, testDirectory+"/snapshots/"+formatManifestName(store.snapshots.current.Generation), 9)
			store, recovered := openWindowStore(t, crashed, openIndex)
			for _, height := range listRecoveredHeights(store, recovered) {
				h.finalizeBlock(store, height)
			}
			treePath, evictedSize := testDirectory+"/tree/"+formatFileNumber(0), store.window.Evicted.End.Index
			tree := readFile(t, crashed, treePath)
			clear(tree[:store.tables[nodeTable].getSlotBytes()*(2*evictedSize-16)])
			writeFile(t, crashed, treePath, tree)
			h.checkSuffix(t, store, windowTestHeight-8)
			_, entryErr := store.GetEntries(0, 1, 0)
			_, blockErr := store.GetBlock(1)
			_, hasEntryGap := store.GetEntryGap()
			if !errors.Is(entryErr, ErrArchived) || !errors.Is(blockErr, ErrArchived) || hasEntryGap {
				t.Errorf("evicted data gives %v and %v, and hasEntryGap is %t", entryErr, blockErr, hasEntryGap)
			}
		})
	}
}

func TestNothingAboveTheLowWatermarkIsEvicted(t *testing.T) {
	const lowWatermarkHeight = 50
	h := newHistory(windowTestHeight)
	store, _ := openWindowStore(t, vfs.NewMem(), OpenMemoryIndex)
	h.runWithLowWatermark(t, store, 1, func(position Position) {
		if position.Height <= lowWatermarkHeight {
			store.SetLowWatermark(position, position)
		}
	})
	h.checkSuffix(t, store, lowWatermarkHeight)
	if usage := store.GetWindowUsage(); !usage.IsFull {
		t.Errorf("usage is %+v, expected a full window", usage)
	}
}

func TestOwnOutageFillsTheWindowButNotTheDisk(t *testing.T) {
	h := newHistory(windowTestHeight)
	store, _ := openWindowStore(t, vfs.NewMem(), OpenMemoryIndex)
	h.runWithLowWatermark(t, store, 1, func(position Position) { store.SetLowWatermark(position, Position{}) })
	if usage := store.GetWindowUsage(); usage.UsedBytes > windowTestBytes+64 || usage.UsedBytes < windowTestBytes*3/4 {
		t.Errorf("usage is %+v, expected nearly all of the window", usage)
	}
}

func TestOwnOutageKeepsTheWindowWithinTheIdempotencyWindow(t *testing.T) {
	h := newHistory(windowTestHeight)
	options := makeOptions(vfs.NewMem(), OpenMemoryIndex)
	options.HotBytes = 5 * windowTestBytes // The keys and slots of all entries must fit.
	store, _ := openStore(t, options)
	store.SuspendEviction(false)
	h.runWithLowWatermark(t, store, 1, func(position Position) { store.SetLowWatermark(Position{Height: position.Height}, Position{}) })
	if usage := store.GetWindowUsage(); usage.UsedBytes > options.HotBytes*9/8 {
		t.Errorf("usage is %+v, expected at most 9/8 of the window", usage)
	}
	if _, err := store.FindKey(h.entries[0].KeyID); err != nil {
		t.Errorf("FindKey of entry 0 returned error %v", err)
	}
}

func TestLogIsFoundWithoutManifestsAfterEviction(t *testing.T) {
	h, fs := newHistory(windowTestHeight), vfs.NewMem()
	store, _ := openWindowStore(t, fs, OpenMemoryIndex)
	h.runWithLowWatermark(t, store, 1, func(position Position) { store.SetLowWatermark(position, position) })
	require.NoError(t, store.Close())
	for _, path := range listFiles(t, fs, testDirectory) {
		if strings.Contains(path, manifestPrefix) {
			require.NoError(t, fs.Remove(path))
		}
	}
	if _, recovered := openWindowStore(t, fs, OpenMemoryIndex); recovered.Safety.GetVotedView().GetRound() != windowTestHeight {
		t.Errorf("recovered safety state {%v}, expected round %d", recovered.Safety, windowTestHeight)
	}
}

func TestFullWindowKeepsTheUnsealedEntriesOfASealedBlock(t *testing.T) {
	require.SkipIfShort(t)
	h := newHistory(windowTestHeight)
	for height := uint64(20); height < 40; height++ {
		store, _ := openWindowStore(t, vfs.NewMem(), OpenMemoryIndex)
		store.SuspendEviction(false)
		sealed := Position{h.sizes[height-1], height + 1}
		h.runWithLowWatermark(t, store, 1, func(position Position) {
			if position.contains(sealed) {
				store.SetLowWatermark(sealed, sealed)
			}
		})
		if firstIndex := store.GetWindowUsage().FirstIndex; firstIndex == 0 || firstIndex > sealed.Index {
			t.Errorf("FirstIndex is %d, expected 1 to %d for the sealed position %+v", firstIndex, sealed.Index, sealed)
		}
	}
}

// checkPeakLogSize writes intervalPercent of the window per snapshot during an outage of the own object store.
func checkPeakLogSize(t *testing.T, intervalPercent uint64, callsFlush bool) error {
	const hotBytes = 1 << 20
	h, fs := newHistory(60), vfs.NewMem()
	options := makeOptions(fs, OpenMemoryIndex)
	options.HotBytes, options.SegmentBytes = hotBytes, defaultSegmentBytes
	store, _ := openStore(t, options)
	store.SuspendEviction(false)
	peakBytes := 0
	h.runWithLowWatermark(t, store, 1, func(position Position) {
		for store.GetStoredBytes() < position.Height*hotBytes*intervalPercent/200 {
			shard := makeShard(position.Height)
			shard.Data = make([]byte, 4<<10)
			store.AppendShard(shard)
		}
		require.NoError(t, store.Sync())
		store.SetLowWatermark(Position{Height: position.Height}, Position{})
		logBytes := 0
		for _, path := range listFiles(t, fs, testDirectory+"/"+logDirectoryName) {
			logBytes += len(readFile(t, fs, path))
		}
		peakBytes = max(peakBytes, logBytes)
		if callsFlush {
			require.NoError(t, store.Flush())
		}
	})
	if peakBytes < hotBytes*3/4 {
		t.Fatalf("the log's peak size is %d bytes, expected at least 3/4 of HotBytes %d", peakBytes, hotBytes)
	}
	if peakBytes > hotBytes*9/8 {
		return fmt.Errorf("with intervalPercent %d the log's peak size is %d bytes, expected at most 9/8 of HotBytes %d", intervalPercent, peakBytes, hotBytes)
	}
	return nil
}

// One snapshot trims a partition and the next one deletes its files, so the log grows for two intervals above the threshold.
func TestOwnOutageLeavesRoomForTwoSnapshotIntervals(t *testing.T) {
	for intervalPercent := uint64(7); intervalPercent <= 12; intervalPercent++ {
		require.NoError(t, checkPeakLogSize(t, intervalPercent, false))
	}
}

// A replica calls Flush several times a second.
func TestLogSizeIsBoundedWithLargeSnapshotIntervals(t *testing.T) {
	require.NoError(t, checkPeakLogSize(t, 28, true))
}

func TestArchivedDataThatNoSnapshotCoversFillsTheWindow(t *testing.T) {
	h := newHistory(4)
	store, _ := openWindowStore(t, vfs.NewMem(), OpenMemoryIndex)
	store.SuspendEviction(false)
	h.runWithLowWatermark(t, store, 1, func(position Position) {
		for store.GetStoredBytes() < position.Height*windowTestBytes*26/100 {
			store.AppendShard(makeShard(position.Height))
		}
		store.SetLowWatermark(position, position)
		if usage, expected := store.GetWindowUsage(), position.Height > 3; usage.IsFull != expected || usage.NeedsSeal != (position.Height > 1) {
			t.Errorf("the usage below height %d is %+v, expected IsFull to be %t, and NeedsSeal for the long open partition", position.Height, usage, expected)
		}
	})
	if usage := store.GetWindowUsage(); usage.IsFull {
		t.Errorf("the usage after the second snapshot is %+v, expected IsFull to be false", usage)
	}
}
