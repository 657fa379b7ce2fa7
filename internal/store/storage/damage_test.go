package storage

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/proof"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const firstSegmentPath = testDirectory + "/log/0000000000"

func TestTornTailAtEveryByte(t *testing.T) {
	fs, model := vfs.NewMem(), newHistory(3)
	store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
	var syncedLengths []int
	for height := range model.getHeight() {
		model.appendRound(store, height+1)
		require.NoError(t, store.Sync())
		syncedLengths = append(syncedLengths, len(readFile(t, fs, firstSegmentPath)))
	}
	segment := readFile(t, fs, firstSegmentPath)
	for length := range segment {
		syncedCount, _ := slices.BinarySearch(syncedLengths, length+1)
		for _, zeroCount := range []int{0, len(segment) - length} {
			clone := cloneFS(t, fs)
			writeFile(t, clone, firstSegmentPath, append(slices.Clone(segment[:length]), make([]byte, zeroCount)...))
			reopened, recovered := openStore(t, makeOptions(clone, OpenMemoryIndex))
			if recovered.DamagedRecords != 0 {
				t.Fatalf("length %d: DamagedRecords = %d, expected 0", length, recovered.DamagedRecords)
			}
			require.NoError(t, reopened.Close())
			model.checkRecovery(t, makeOptions(clone, OpenMemoryIndex), progress{syncedHeight: uint64(syncedCount)})
		}
	}
}

func TestDamagedRecordIsSkippedAndCounted(t *testing.T) {
	fs, model := vfs.NewMem(), newHistory(3)
	store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
	for height := range model.getHeight() {
		model.appendRound(store, height+1)
	}
	require.NoError(t, store.Sync())
	target := store.blocks[signing.HashBlockHeader(model.blocks[2].GetHeader())]
	for offset := range int(target.length) {
		clone := cloneFS(t, fs)
		flipBit(t, clone, firstSegmentPath, int(target.address.getOffset())+offset)
		reopened, recovered := openStore(t, makeOptions(clone, OpenMemoryIndex))
		if recovered.DamagedRecords != 1 || len(recovered.BlockIDs) != 2 ||
			!proto.Equal(require.Value(reopened.GetRecoveredBlock(recovered.BlockIDs[1])), model.blocks[3]) || !proto.Equal(recovered.Safety, makeSafety(3)) {
			t.Fatalf("offset %d: recovered %+v, expected blocks 1 and 3, safety state 3 and 1 damaged record", offset, recovered)
		}
	}
}

func TestShardContentIsNotMistakenForRecord(t *testing.T) {
	fs := vfs.NewMem()
	store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
	// The embedded record is valid at its exact address, except that it has another directory's marker.
	embedded := append(make([]byte, recordHeaderBytes), signing.Marshal(makeSafety(99))...)
	shard := &pb.Shard{ShardRoot: makeShard(1).GetShardRoot(), Data: embedded}
	shardStart := store.log.getEnd()
	embeddedStart := shardStart + address(recordHeaderBytes+len(signing.Digest{})+proto.Size(shard)-len(embedded))
	(&recordMarker{1, 2, 3}).sealRecord(embedded, embeddedStart, kindSafety)
	store.AppendShard(shard)
	store.AppendRationale(signing.Digest{}, nil)
	require.NoError(t, store.Sync())
	require.NoError(t, store.Close())
	if !bytes.HasPrefix(readFile(t, fs, firstSegmentPath)[embeddedStart:], embedded) {
		t.Fatalf("the embedded record is not at offset %d", embeddedStart)
	}
	flipBit(t, fs, firstSegmentPath, int(shardStart)+lengthOffset)
	if _, recovered := openStore(t, makeOptions(fs, OpenMemoryIndex)); recovered.Safety != nil || recovered.DamagedRecords != 1 {
		t.Fatalf("recovered %+v, expected no safety state and 1 damaged record", recovered)
	}
}

// checkRepair requires that a damaged directory opens, gives no wrong answer, and is complete after
// scrubbing and repair, also after another restart.
func checkRepair(t *testing.T, model *history, options Options) {
	t.Helper()
	reopen := func() *Store {
		store, recovered := openStore(t, options)
		for height := getSnapshotHeight(t, recovered) + 1; height <= model.getHeight(); height++ {
			model.finalizeBlock(store, height)
		}
		_ = model.compareReads(t, store)
		return store
	}
	store := reopen()
	if err := store.Flush(); err != nil {
		require.ErrorIs(t, err, ErrCorrupt)
		require.NoError(t, store.Close())
		store = reopen()
	}
	scrubAll(t, store)
	model.repairGaps(t, store)
	for height := uint64(1); height <= model.getHeight(); height++ {
		_, shardErr := store.GetShard(makeDigest("shard", height))
		if _, err := store.GetRationale(makeDigest("rationale", height)); err != nil || shardErr != nil {
			model.appendRound(store, height)
		}
	}
	model.checkComplete(t, store)
	require.NoError(t, model.saveSnapshot(store, model.getHeight()))
	require.NoError(t, store.Close())
	store, _ = openStore(t, options)
	model.checkComplete(t, store)
	require.NoError(t, store.Close())
}

func TestDamageToAnyFileIsRepaired(t *testing.T) {
	for name, openIndex := range indexImplementations {
		fs, model := vfs.NewMem(), newHistory(testHeight)
		model.writeDirectory(t, makeOptions(fs, openIndex))
		for _, path := range listFiles(t, fs, testDirectory) {
			t.Run(name+strings.TrimPrefix(path, testDirectory), func(t *testing.T) {
				t.Parallel()
				data := readFile(t, fs, path)
				checkDamage := func(damage func(clone vfs.FS)) {
					clone := cloneFS(t, fs)
					damage(clone)
					checkRepair(t, model, makeOptions(clone, openIndex))
				}
				checkDamage(func(clone vfs.FS) { require.NoError(t, clone.Remove(path)) })
				checkDamage(func(clone vfs.FS) { writeFile(t, clone, path, data[:len(data)/2]) })
				checkDamage(func(clone vfs.FS) { writeFile(t, clone, path, make([]byte, len(data))) })
				for offset := 0; offset < len(data); offset += 31 {
					checkDamage(func(clone vfs.FS) { flipBit(t, clone, path, offset) })
				}
			})
		}
	}
}

func TestCorruptTreeNodeBecomesEntryGap(t *testing.T) {
	fs, model := vfs.NewMem(), newHistory(testHeight)
	model.writeDirectory(t, makeOptions(fs, OpenMemoryIndex))
	const slotOfLeaves4To7 = 13
	flipBit(t, fs, testDirectory+"/tree/0000000000", slotOfLeaves4To7*(tableValueBytes[nodeTable]+checksumBytes))
	store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
	_, err := buildProof(store, proof.Inclusion, 0, 8)
	require.ErrorIs(t, err, ErrCorrupt)
	if gap, _ := store.GetEntryGap(); gap != (Gap{7, 8}) {
		t.Fatalf("GetEntryGap = %v, expected {7 8}", gap)
	}
	require.NoError(t, store.RepairEntries(model.getEntryRange(7, 8, 8), 8))
	_, err = buildProof(store, proof.Inclusion, 0, 8)
	require.NoError(t, err)
}

func TestScrubAloneRestoresLostDerivedData(t *testing.T) {
	require.SkipIfShort(t)
	for name, openIndex := range indexImplementations {
		for _, lostNames := range [][]string{{"index"}, {"snapshots"}, {"index", "snapshots"}} {
			t.Run(name+"/"+strings.Join(lostNames, "+"), func(t *testing.T) {
				fs, model := vfs.NewCrashableMem(), newHistory(testHeight)
				model.writeDirectory(t, makeOptions(fs, openIndex))
				for _, lostName := range lostNames {
					require.NoError(t, fs.RemoveAll(fs.PathJoin(testDirectory, lostName)))
				}
				require.NoError(t, directory{fs, testDirectory}.sync())
				resume := func(fs vfs.FS) *Store {
					store, recovered := openStore(t, makeOptions(fs, openIndex))
					for _, height := range listRecoveredHeights(store, recovered) {
						model.finalizeBlock(store, height)
					}
					return store
				}
				// The loss must stay known across a crash at any write of the next snapshot.
				recorder := &crashRecorder{current: crashState{fs: fs}, random: newRandom()}
				store := resume(recorder.getFS())
				require.NoError(t, errors.Join(model.saveSnapshot(store, testHeight), store.Close()))
				for _, state := range append(recorder.states, recorder.current) {
					store = resume(state.fs)
					_ = model.compareReads(t, store)
					scrubAll(t, store)
					model.checkComplete(t, store)
					require.NoError(t, store.Close())
				}
			})
		}
	}
}

func TestCorruptManifestFallsBackToPrevious(t *testing.T) {
	fs, model := vfs.NewMem(), newHistory(testHeight)
	model.writeDirectory(t, makeOptions(fs, OpenMemoryIndex))
	flipBit(t, fs, testDirectory+"/snapshots/"+formatManifestName(3), 20)
	model.checkRecovery(t, makeOptions(fs, OpenMemoryIndex), progress{syncedHeight: testHeight, snapshotHeight: 8})
}

func FuzzScanRecords(f *testing.F) {
	marker := &recordMarker{1, 2, 3, 4, 5, 6, 7, 8}
	encoded := append(make([]byte, recordHeaderBytes), "payload"...)
	marker.sealRecord(encoded, 0, kindBlock)
	f.Add(encoded)
	f.Add(slices.Concat(encoded, encoded[:12], encoded))
	f.Fuzz(func(t *testing.T, data []byte) {
		end := 0
		_, tornBytes := marker.scanRecords(data, 0, func(scanned record) {
			resealed := append(make([]byte, recordHeaderBytes), scanned.payload...)
			marker.sealRecord(resealed, scanned.address, scanned.kind)
			if int(scanned.address) < end || !bytes.HasPrefix(data[scanned.address:], resealed) {
				t.Fatalf("record at offset %d overlaps its predecessor or is not canonical", scanned.address)
			}
			end = int(scanned.address) + len(resealed)
		})
		if end+tornBytes != len(data) {
			t.Fatalf("tornBytes = %d, expected %d", tornBytes, len(data)-end)
		}
	})
}
