package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/compact"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestScrubRewritesDamagedFilesThatOnlyAStartReads(t *testing.T) {
	for name, damageFile := range map[string]func(*testing.T, vfs.FS, string){
		"flipped bit": func(t *testing.T, fs vfs.FS, path string) { flipBit(t, fs, path, 3) },
		"removed":     func(t *testing.T, fs vfs.FS, path string) { require.NoError(t, fs.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			h, fs := newHistory(testHeight), vfs.NewMem()
			require.NoError(t, WriteEpochs(fs, testDirectory, []*pb.EpochProof{{}}))
			store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
			var acknowledged progress
			require.NoError(t, h.runRounds(store, 1, func(reported progress) { acknowledged = reported }))
			paths := listFiles(t, fs, testDirectory+"/"+snapshotDirectoryName)
			for _, name := range []string{identityFileNames[0], identityFileNames[1], epochsFileName} {
				paths = append(paths, testDirectory+"/"+name)
			}
			for _, path := range paths {
				damageFile(t, fs, path)
			}
			scrubAll(t, store)
			crashed := cloneFS(t, fs)
			h.checkRecovery(t, makeOptions(crashed, OpenMemoryIndex), acknowledged)
			if proofs := require.Value(ReadEpochs(crashed, testDirectory)); len(proofs) != 1 {
				t.Errorf("ReadEpochs returned %d proofs, expected 1", len(proofs))
			}
		})
	}
}

func TestCorruptTreeNodeBelowTheLowWatermarkIsRepaired(t *testing.T) {
	const lowWatermarkHeight = 11
	h := newHistory(testHeight)
	lowWatermark := Position{h.sizes[lowWatermarkHeight], lowWatermarkHeight + 1}
	for _, node := range compact.RangeNodes(0, lowWatermark.Index, nil) {
		fs := vfs.NewMem()
		store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
		require.NoError(t, h.runRounds(store, 1, func(progress) {}))
		store.SetLowWatermark(lowWatermark, lowWatermark)
		flipBit(t, fs, testDirectory+"/tree/"+formatFileNumber(0), int(getNodeSlot(node)*store.tables[nodeTable].getSlotBytes()))
		scrubAll(t, store)
		scrubAll(t, store)
		if _, hasGap := store.GetEntryGap(); !hasGap {
			t.Fatalf("the scrub registered no gap for the corrupt node %+v", node)
		}
		h.repairGaps(t, store)
		h.checkSuffix(t, store, lowWatermarkHeight+1)
	}
}
