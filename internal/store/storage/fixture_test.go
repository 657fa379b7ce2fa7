package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	testDirectory        = "/validator/data"
	testHeight           = 14
	testSnapshotInterval = 4
)

var indexImplementations = map[string]OpenIndexFunc{"memory": OpenMemoryIndex, "pebble": OpenPebbleIndex}

// history is the model: a fixed chain whose slices are indexed by height, except for entries.
type history struct {
	blocks  []*pb.Block
	sizes   []uint64
	entries []Entry
	tree    *testonly.Tree
}

// progress is what a store has acknowledged as durable.
type progress struct{ syncedHeight, snapshotHeight uint64 }

func newHistory(maxHeight uint64) *history {
	h := &history{blocks: []*pb.Block{nil}, sizes: []uint64{0}, tree: testonly.New(rfc6962.DefaultHasher)}
	for height := uint64(1); height <= maxHeight; height++ {
		h.blocks = append(h.blocks, &pb.Block{Header: &pb.BlockHeader{Height: height}, Payload: makeContent("block", height)})
		for range (height + 1) % 4 {
			entry := makeEntry(uint64(len(h.entries)))
			h.entries = append(h.entries, entry)
			h.tree.AppendData(entry.Encoded)
		}
		h.sizes = append(h.sizes, uint64(len(h.entries)))
	}
	return h
}

func makeContent(kind string, number uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "<%s %d>", kind, number), 4)
}

func makeDigest(kind string, number uint64) signing.Digest {
	return signing.Hash(kind, makeContent(kind, number))
}

func makeEntry(index uint64) Entry {
	proposal := &pb.Proposal{Client: "client", IdempotencyKey: string(makeContent("entry", index))}
	entry := &pb.Entry{Index: index, Decision: &pb.Decision{SignedProposal: &pb.SignedProposal{Proposal: proposal}}}
	encoded := signing.Marshal(entry)
	return Entry{encoded, hashLeaf(encoded), signing.HashProposal(proposal), signing.HashIdempotencyKey(proposal)}
}

func makeShard(height uint64) *pb.Shard {
	root := makeDigest("shard", height)
	return &pb.Shard{ShardRoot: root[:], Data: makeContent("shard", height)}
}

func makeSafety(height uint64) *pb.SafetyState {
	return &pb.SafetyState{VotedView: &pb.ConsensusView{Round: height}}
}

func makeParts(height uint64) [][]byte {
	return [][]byte{fmt.Append(nil, height), []byte("shared part"), makeContent("part", height/8)}
}

func getSnapshotHeight(t testing.TB, recovered *Recovered) (height uint64) {
	t.Helper()
	if recovered.SnapshotParts == nil {
		return 0
	}
	_, err := fmt.Sscan(string(recovered.SnapshotParts[0]), &height)
	require.NoError(t, err)
	if !slices.EqualFunc(recovered.SnapshotParts, makeParts(height), bytes.Equal) {
		t.Fatalf("SnapshotParts = %q, expected %q", recovered.SnapshotParts, makeParts(height))
	}
	return height
}

func makeOptions(fs vfs.FS, openIndex OpenIndexFunc) Options {
	return Options{FS: fs, Directory: testDirectory, LogID: signing.Digest{1}, Validator: 3, SegmentBytes: 1500, OpenIndex: openIndex}
}

func openStore(t testing.TB, options Options) (*Store, *Recovered) {
	t.Helper()
	store, recovered, err := Open(options)
	require.NoError(t, err)
	// A test can open thousands of stores, each with 16 MiB of key filters, so the cleanup must not retain the closed ones.
	reference := weak.Make(store)
	t.Cleanup(func() {
		if retained := reference.Value(); retained != nil {
			_ = retained.Close()
		}
	})
	return store, recovered
}

func (h *history) getHeight() uint64 { return uint64(len(h.blocks) - 1) }

func (h *history) getFrontier(height uint64) [][]byte {
	return h.getRangeHashes(0, h.sizes[height])
}

func (h *history) getRangeHashes(first, end uint64) (hashes [][]byte) {
	for _, node := range compact.RangeNodes(first, end, nil) {
		subtree := testonly.New(rfc6962.DefaultHasher)
		for index, end := node.Coverage(); index < end; index++ {
			subtree.AppendData(h.entries[index].Encoded)
		}
		hashes = append(hashes, subtree.Hash())
	}
	return hashes
}

func (h *history) getEntryRange(first, end, logSize uint64) *pb.EntryRange {
	result := &pb.EntryRange{FirstIndex: first, LeftHashes: h.getRangeHashes(0, first), RightHashes: h.getRangeHashes(end, logSize)}
	for _, entry := range h.entries[first:end] {
		result.Entries = append(result.Entries, entry.Encoded)
	}
	return result
}

func (h *history) appendRound(store *Store, height uint64) {
	store.AppendBlock(signing.HashBlockHeader(h.blocks[height].GetHeader()), h.blocks[height])
	store.AppendShard(makeShard(height))
	store.AppendRationale(makeDigest("rationale", height), makeContent("rationale", height))
	store.AppendSafety(makeSafety(height))
}

func (h *history) finalizeBlock(store *Store, height uint64) {
	first := h.sizes[height-1]
	store.Finalize(height, signing.HashBlockHeader(h.blocks[height].GetHeader()), first, h.entries[first:h.sizes[height]])
}

func (h *history) saveSnapshot(store *Store, height uint64) error {
	return store.SaveSnapshot(height, h.sizes[height], makeParts(height))
}

// runRounds drives store like a replica from firstHeight on: finalization trails the proposal by one
// block, and a snapshot trails finalization by one more. It reports each acknowledgement.
func (h *history) runRounds(store *Store, firstHeight uint64, report func(progress)) error {
	var acknowledged progress
	for height := firstHeight; height <= h.getHeight(); height++ {
		h.appendRound(store, height)
		if err := store.Sync(); err != nil {
			return err
		}
		acknowledged.syncedHeight = height
		report(acknowledged)
		if height > 1 {
			h.finalizeBlock(store, height-1)
		}
		if height%3 == 0 {
			if err := store.Flush(); err != nil {
				return err
			}
		}
		if height > firstHeight+1 && (height-2)%testSnapshotInterval == 0 {
			if err := h.saveSnapshot(store, height-2); err != nil {
				return err
			}
			acknowledged.snapshotHeight = height - 2
			report(acknowledged)
		}
	}
	h.finalizeBlock(store, h.getHeight())
	return nil
}

// writeDirectory stores the whole history and closes the store.
func (h *history) writeDirectory(t testing.TB, options Options) {
	t.Helper()
	store, _ := openStore(t, options)
	require.NoError(t, h.runRounds(store, 1, func(progress) {}))
	require.NoError(t, store.Close())
}

// checkRecovery opens the directory, checks that nothing acknowledged is lost, and completes the history.
func (h *history) checkRecovery(t testing.TB, options Options, acknowledged progress) {
	t.Helper()
	store, recovered := openStore(t, options)
	height := getSnapshotHeight(t, recovered)
	safetyHeight := recovered.Safety.GetVotedView().GetRound()
	if height < acknowledged.snapshotHeight || safetyHeight < acknowledged.syncedHeight {
		t.Fatalf("recovered snapshot height %d and safety height %d, acknowledged %+v", height, safetyHeight, acknowledged)
	}
	for position := 0; height < acknowledged.syncedHeight; position++ {
		if height++; position >= len(recovered.BlockIDs) || !proto.Equal(require.Value(store.GetRecoveredBlock(recovered.BlockIDs[position])), h.blocks[height]) {
			t.Fatalf("recovered heights %v, expected height %d at position %d", listRecoveredHeights(store, recovered), height, position)
		}
		h.finalizeBlock(store, height)
	}
	require.NoError(t, h.runRounds(store, height+1, func(progress) {}))
	h.checkComplete(t, store)
	require.NoError(t, store.Close())
}

// checkComplete requires that store serves the whole history and has no gap.
func (h *history) checkComplete(t testing.TB, store *Store) {
	t.Helper()
	require.NoError(t, h.compareReads(t, store))
	entryGap, hasEntryGap := store.GetEntryGap()
	blockGap, hasBlockGap := store.GetBlockGap()
	if hasEntryGap || hasBlockGap {
		t.Fatalf("entry gap %v and block gap %v, expected none", entryGap, blockGap)
	}
}

// compareReads fails the test if any read gives a wrong answer, and returns the errors of all reads.
func (h *history) compareReads(t testing.TB, store *Store) (readErrors error) {
	t.Helper()
	compare := func(operation string, argument uint64, isExpected bool, err error) {
		t.Helper()
		if err == nil && !isExpected {
			t.Fatalf("%s(%d) differs from the model", operation, argument)
		}
		readErrors = errors.Join(readErrors, err)
	}
	for height := uint64(1); height <= h.getHeight(); height++ {
		block, err := store.GetBlock(height)
		compare("GetBlock", height, proto.Equal(block, h.blocks[height]), err)
		shard, err := store.GetShard(makeDigest("shard", height))
		compare("GetShard", height, proto.Equal(shard, makeShard(height)), err)
		text, err := store.GetRationale(makeDigest("rationale", height))
		compare("GetRationale", height, bytes.Equal(text, makeContent("rationale", height)), err)
	}
	logSize, root := h.tree.Size(), h.tree.Hash()
	for index := range logSize {
		entries, err := store.GetEntries(index, 1, 0)
		compare("GetEntries", index, len(entries) == 1 && bytes.Equal(entries[0], h.entries[index].Encoded), err)
		found, err := store.FindProposal(h.entries[index].ProposalID)
		compare("FindProposal", index, found == index, err)
		_, hasGap := store.GetEntryGap()
		found, err = store.FindKey(h.entries[index].KeyID)
		compare("FindKey", index, found == index, err)
		if errors.Is(err, ErrNotFound) && !hasGap {
			t.Fatalf("FindKey of entry %d returned ErrNotFound without a gap", index)
		}
		hashes, err := buildProof(store, proof.Inclusion, index, logSize)
		compare("ProveInclusion", index,
			proof.VerifyInclusion(rfc6962.DefaultHasher, index, logSize, h.tree.LeafHash(index), hashes, root) == nil, err)
		hashes, err = buildProof(store, proof.Consistency, index+1, logSize)
		compare("ProveConsistency", index+1,
			proof.VerifyConsistency(rfc6962.DefaultHasher, index+1, logSize, hashes, h.tree.HashAt(index+1), root) == nil, err)
	}
	return readErrors
}

// repairGaps fills every gap from the model, two entries at a time.
func (h *history) repairGaps(t testing.TB, store *Store) {
	t.Helper()
	for gap, hasGap := store.GetEntryGap(); hasGap; gap, hasGap = store.GetEntryGap() {
		require.NoError(t, store.RepairEntries(h.getEntryRange(gap.First, min(gap.First+2, gap.End), h.tree.Size()), h.tree.Size()))
	}
	for gap, hasGap := store.GetBlockGap(); hasGap; gap, hasGap = store.GetBlockGap() {
		require.NoError(t, store.RepairBlocks(h.blocks[gap.First:gap.End]))
	}
}

// scrubAll scrubs until both cursors have wrapped and all segments are indexed.
func scrubAll(t testing.TB, store *Store) {
	t.Helper()
	for cursor, isFirst := (ScrubCursor{}), true; isFirst || cursor != (ScrubCursor{}) || store.unindexedSegments > 0; isFirst = false {
		var err error
		cursor, err = store.Scrub(cursor)
		require.NoError(t, err)
	}
}

// listFiles returns the paths of all files under path, sorted.
func listFiles(t testing.TB, fs vfs.FS, path string) (paths []string) {
	t.Helper()
	info, err := fs.Stat(path)
	require.NoError(t, err)
	if !info.IsDir() {
		return []string{path}
	}
	names, err := fs.List(path)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		paths = append(paths, listFiles(t, fs, fs.PathJoin(path, name))...)
	}
	return paths
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	data, err := directory{fs, "/"}.readSuffix(path, 0)
	require.NoError(t, err)
	return data
}

func writeFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	t.Helper()
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(data))
	require.NoError(t, errors.Join(err, file.Close()))
}

func flipBit(t testing.TB, fs vfs.FS, path string, offset int) {
	t.Helper()
	data := readFile(t, fs, path)
	data[offset] ^= 1 << (offset % 8)
	writeFile(t, fs, path, data)
}

// cloneFS returns a copy of fs with all of its data, synced or not.
func cloneFS(t testing.TB, source vfs.FS) *vfs.MemFS {
	t.Helper()
	clone := vfs.NewMem()
	for _, path := range listFiles(t, source, testDirectory) {
		require.NoError(t, clone.MkdirAll(clone.PathDir(path), 0o700))
		writeFile(t, clone, path, readFile(t, source, path))
	}
	return clone
}

// buildProof returns the proof whose nodes listNodes selects for subject in the tree of logSize entries.
func buildProof(store *Store, listNodes func(uint64, uint64) (proof.Nodes, error), subject, logSize uint64) ([][]byte, error) {
	nodes := require.Value(listNodes(subject, logSize))
	hashes, err := store.GetNodes(nodes.IDs)
	if err != nil {
		return nil, err
	}
	return nodes.Rehash(hashes, rangeFactory.Hash)
}
