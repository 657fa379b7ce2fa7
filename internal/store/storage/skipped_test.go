package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// V5-433.
func TestEvictionCandidateOmitsOnlyTheSealedHistoryThatWasSkipped(t *testing.T) {
	const heldHeight, sealedHeight, skipHeight = 2, 40, 50
	h, fs := newHistory(windowTestHeight), vfs.NewCrashableMem()
	getEnd := func(height uint64) Position { return Position{h.sizes[height], height + 1} }
	store, _ := openWindowStore(t, fs, OpenMemoryIndex)
	for height := uint64(1); height <= heldHeight; height++ {
		h.appendRound(store, height)
		h.finalizeBlock(store, height)
	}
	store.MarkSkipped(getEnd(sealedHeight))
	store.SkipTo(skipHeight, h.sizes[skipHeight], h.getFrontier(skipHeight))
	require.NoError(t, h.saveSnapshot(store, heldHeight))
	if crashed, _ := openWindowStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), OpenMemoryIndex); len(crashed.window.Skipped) != 0 {
		t.Errorf("Skipped is %v after a crash that undid SkipTo, expected no range", crashed.window.Skipped)
	}

	require.NoError(t, h.saveSnapshot(store, skipHeight))
	store, _ = openWindowStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), OpenMemoryIndex)
	store.SetEvictionLimit(Position{})
	h.runWithLowWatermark(t, store, skipHeight+1, func(end Position) { store.SetLowWatermark(end, end) })
	candidate, isFound := store.FindEvictionCandidate()
	expected := []HistoryRange{{Position{}, getEnd(heldHeight)}, {getEnd(sealedHeight), candidate.End}}
	if !isFound || !slices.Equal(candidate.Ranges, expected) {
		t.Fatalf("the candidate is %+v with isFound = %t, expected the ranges %v", candidate, isFound, expected)
	}

	store.SetEvictionLimit(candidate.End)
	require.NoError(t, h.saveSnapshot(store, windowTestHeight))
	if len(store.window.Skipped) != 0 {
		t.Errorf("Skipped is %v after the eviction, expected no range", store.window.Skipped)
	}
}
