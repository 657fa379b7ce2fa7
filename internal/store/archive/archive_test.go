package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// newSealedCluster returns a cluster whose segments have about 30 entries in a few stripes.
func newSealedCluster(t testing.TB, validatorCount, blockCount int) *cluster {
	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: validatorCount, attemptsPerBlock: 5, evidenceBytes: 300, hasRationales: true},
		runningCount:  validatorCount, segmentBytes: 24 << 10, snapshotInterval: 1,
	})
	c.appendBlocks(blockCount, 10)
	return c
}

func (c *cluster) getModel() (*storage.Store, []*pb.Entry) {
	store := c.nodes[len(c.nodes)-1].store
	var entries []*pb.Entry
	for _, encoded := range require.Value(store.GetEntries(0, c.getSealedSize(), 1<<30)) {
		entries = append(entries, require.Value(format.DecodeEntry(encoded)))
	}
	return store, entries
}

func (n *testNode) searchAll(query *pb.SearchQuery, endIndex uint64, pageSize int) (indexes []uint64) {
	for next := uint64(0); next < endIndex; {
		page := require.Value(readOnNode(n, func(r *read.Reader) (read.SearchResult, error) { return r.Search(query, next, endIndex, pageSize) }))
		indexes, next = append(indexes, page.Indexes...), page.NextIndex
	}
	return indexes
}

// TestEmptyDiskReadsAllSealedHistory has enough segments for two levels of the catalog.
func TestEmptyDiskReadsAllSealedHistory(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 4, 500)
	model, entries := c.getModel()
	catalog, n := format.Catalog(c.ledger.GetCatalog()), c.nodes[0]
	if catalog.GetSealedCount() < 2*format.CatalogFanout || len(catalog) > format.CatalogFanout+2 {
		t.Fatalf("%d segments have %d records in the catalog", catalog.GetSealedCount(), len(catalog))
	}
	n.eraseDisk()
	checkpoint, random := c.getSealedCheckpoint(), rand.New(rand.NewPCG(1, 1))
	logSize := checkpoint.GetLogSize()

	for index := uint64(0); index < logSize; index += 1 + random.Uint64N(8) {
		if entry, err := n.readReceipt(index, checkpoint); err != nil || !proto.Equal(entry, entries[index]) {
			t.Fatalf("receipt of entry %d: error %v, entry {%v}", index, err, entry)
		}
		require.NoError(t, n.checkEvidence(index))
		entryRange := require.Value(readOnNode(n, func(r *read.Reader) (*pb.EntryRange, error) { return r.GetEntryRange(index, 1+index%9, 1<<20, logSize) }))
		require.NoError(t, verify.VerifyEntryRange(entryRange, logSize, checkpoint.GetLogRoot()))
	}
	for index := uint64(0); index < logSize; index += 97 {
		entryRange := require.Value(readOnNode(n, func(r *read.Reader) (*pb.EntryRange, error) { return r.GetEntryStripes(index, 48, 2<<20, logSize, 12) }))
		require.NoError(t, verify.VerifyEntryRange(entryRange, logSize, checkpoint.GetLogRoot()))
		if count := uint64(len(entryRange.GetEntries())); count != min(48, logSize-index) {
			t.Fatalf("the stripes from index %d have %d entries, expected %d", index, count, min(48, logSize-index))
		}
	}
	for height := uint64(1); height < catalog.GetEnd().Height; height++ {
		block := require.Value(readOnNode(n, func(r *read.Reader) (*pb.Block, error) { return r.GetBlock(height) }))
		if !proto.Equal(block, require.Value(model.GetBlock(height))) {
			t.Fatalf("block %d differs from the stored one", height)
		}
		if earlier := block.GetHeader().GetCheckpoint(); earlier.GetLogSize() > 0 {
			hashes := require.Value(readOnNode(n, func(r *read.Reader) ([][]byte, error) { return r.ProveConsistency(earlier.GetLogSize(), logSize) }))
			require.NoError(t, proof.VerifyConsistency(rfc6962.DefaultHasher, earlier.GetLogSize(), logSize, hashes, earlier.GetLogRoot(), checkpoint.GetLogRoot()))
		}
	}

	id, _ := signing.IdentifyEntry(entries[777])
	for _, query := range []*pb.SearchQuery{
		{},
		{ProposalId: id[:]},
		{Resource: makeResource(1234)},
		{Resource: "absent"},
		{Resource: makeResource(12) + "*"},
		{Resource: "*", Outcome: pb.Outcome_OUTCOME_REFUSED},
		{Client: entries[0].GetDecision().GetSignedProposal().GetProposal().GetClient(), Outcome: pb.Outcome_OUTCOME_REFUSED},
		{FirstTimeMs: entries[500].GetLedgerTimeMs(), EndTimeMs: entries[900].GetLedgerTimeMs()},
		{FirstTimeMs: entries[len(entries)-1].GetLedgerTimeMs() + 1},
		{EndTimeMs: entries[1200].GetLedgerTimeMs(), Outcome: pb.Outcome_OUTCOME_REFUSED},
	} {
		var expected []uint64
		for _, entry := range entries {
			if search.Matches(query, entry) {
				expected = append(expected, entry.GetIndex())
			}
		}
		for _, pageSize := range []int{7, 1000} {
			if actual := n.searchAll(query, uint64(len(entries)), pageSize); !slices.Equal(actual, expected) {
				t.Errorf("query {%v} in pages of %d found %v, expected %v", query, pageSize, actual, expected)
			}
		}
		local := require.Value(c.nodes[3].service.NewReader().SearchLocally(query, 0, uint64(len(entries)), len(entries)))
		if !slices.Equal(local.Indexes, expected) {
			t.Errorf("query {%v} found %v locally, expected %v", query, local.Indexes, expected)
		}
	}
}

func (n *testNode) readObjects() (objects [][]byte) {
	for number := range format.Catalog(n.ledger.GetCatalog()).GetSealedCount() {
		segment := require.Value(readOnNode(n, func(r *read.Reader) (*pb.Segment, error) { return r.FindSegmentByNumber(number) }))
		objects = append(objects, require.Value(n.bucket.Get(n.service.env.FormatOwnKey(segment))))
	}
	return objects
}

// TestThirdOfTheValidatorsIsLostOrLies uses the whole fault budget of 64 validators: 16 are destroyed and 5 lie.
func TestThirdOfTheValidatorsIsLostOrLies(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 64, 20)
	lost, lying := c.nodes[:16], c.nodes[20:25]
	var originals [][][]byte
	for _, n := range lost {
		originals = append(originals, n.readObjects())
	}
	for _, n := range lying {
		n.bucket.isLying.Store(true)
	}
	c.destroyNodes(lost)
	for index := range c.getSealedSize() {
		require.NoError(t, lost[index%16].checkEvidence(index))
	}
	require.NoError(t, lost[0].checkSealedReceipt(0))
	c.waitUntilRestored(lost)
	for position, n := range lost {
		if len(originals[position]) == 0 || !slices.EqualFunc(n.readObjects(), originals[position], bytes.Equal) {
			t.Errorf("validator %d restored other objects than it had", n.index)
		}
	}
}

func TestTooFewCorrectShardsGiveAnError(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 4, 20)
	n := c.nodes[0]
	n.eraseDisk()
	require.NoError(t, n.checkEvidence(1)) // The stripe stays cached, so the next read fails on rows without proofs.
	for _, byzantine := range c.nodes[1:] {
		byzantine.bucket.isLying.Store(true)
	}
	for _, index := range []uint64{1, c.getSealedSize() - 1} {
		if err := n.checkEvidence(index); !errors.Is(err, read.ErrUnavailable) {
			t.Errorf("reading the evidence of entry %d gives %v, expected ErrUnavailable", index, err)
		}
	}
}

// TestKnownMissingObjectRaisesNoAlarm has a partitioned validator that could neither build nor restore the last segment.
func TestKnownMissingObjectRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 4, 40)
	n, last := c.nodes[0], format.Catalog(c.ledger.GetCatalog()).GetLast()
	for _, stopped := range c.nodes {
		stopped.stop()
	}
	require.NoError(t, n.bucket.Delete(n.service.env.FormatOwnKey(last)))
	require.NoError(t, n.files.RemoveAll(n.getPath("data")))
	n.openStore()
	missing := format.NumberRange{First: last.GetNumber(), End: last.GetNumber() + 1}
	n.startService(&pb.ArchiveProgress{NextSegment: missing.End, UnverifiedSegments: format.NumberSet{missing}.EncodeRanges(), NextScrubbedSegment: missing.First})
	c.waitUntil("the probe and the scrub have run", func() bool {
		return callOnLoop(n, func() bool { return n.service.repairer.Reconciler.Scrub.NextPassAt > 0 || n.errorLog.Len() > 0 })
	})
	if logged, unverified := callOnLoop(n, n.errorLog.String), callOnLoop(n, n.service.repairer.Reconciler.GetMissing); logged != "" || !slices.Equal(unverified, format.NumberSet{missing}) {
		t.Errorf("segments %v are unverified, expected %v; logged errors: %s", unverified, missing, logged)
	}
}

func TestSummaryMatchesDecodedEntry(t *testing.T) {
	t.Parallel()
	_, entries := newSealedCluster(t, 4, 30).getModel()
	resolution := &pb.Resolution{EscalationIndex: 3, Proposal: entries[3].GetDecision().GetSignedProposal().GetProposal()}
	entries = append(entries,
		&pb.Entry{Epoch: 2, Height: 9, Governance: &pb.Governance{Action: &pb.Action{Body: &pb.Action_Resolution{Resolution: resolution}}}},
		&pb.Entry{LedgerTimeMs: -1, Decision: &pb.Decision{Outcome: pb.Outcome_OUTCOME_CANARY}})
	for _, entry := range entries {
		summary := require.Value(format.SummarizeEntry(signing.Marshal(entry)))
		if summary.Epoch != entry.GetEpoch() || summary.Height != entry.GetHeight() || summary.TimeMs != entry.GetLedgerTimeMs() ||
			!proto.Equal(summary.Encoding, entry.GetDecision().GetEncoding()) || !slices.EqualFunc(summary.SearchKeys, search.ListEntryKeys(entry), bytes.Equal) {
			t.Errorf("entry {%v} has the summary %+v", entry, summary)
		}
	}
}

// TestCatalogStaysShort seals a million segments at peak load, and a few at a load so low that subtrees would span years.
func TestCatalogStaysShort(t *testing.T) {
	const maxAgeMs = 34 * 24 * 3600 * 1000
	for _, test := range []struct{ segmentCount, intervalMs, maxLength int64 }{{1 << 20, 10_000, 4 * format.CatalogFanout}, {1000, 24 * 3600 * 1000, 2 * format.CatalogFanout}} {
		var catalog format.Catalog
		for number := range test.segmentCount {
			segment := &pb.Segment{Number: uint64(number), SubtreeFirstNumber: uint64(number), SealedAtMs: number * test.intervalMs}
			children := catalog.ListChildren(maxAgeMs)
			if len(children) > 0 {
				segment.SubtreeFirstNumber = children[0].GetSubtreeFirstNumber()
			}
			catalog = append(catalog[:len(catalog)-len(children)], segment)
			if spanMs := (number - int64(segment.SubtreeFirstNumber)) * test.intervalMs; int64(len(catalog)) > test.maxLength || spanMs > 2*maxAgeMs {
				t.Fatalf("after segment %d the catalog has %d records, and the last spans %d ms", number, len(catalog), spanMs)
			}
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	c := newSealedCluster(f, 4, 20)
	n, segment := c.nodes[0], c.ledger.GetCatalog()[0]
	request := &pb.SegmentReadRequest{ShardCount: 4, HeaderRoot: format.GetHeaderRoot(segment), Offset: 1 << 63, Length: 100}
	f.Add(signing.Marshal(&pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadRequest{ReadRequest: request}}))
	f.Add(signing.Marshal(&pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadResponse{ReadResponse: &pb.SegmentReadResponse{RequestId: 1, ShardIndex: 9}}}))
	f.Add(signing.Marshal(&pb.ArchiveMessage{Body: &pb.ArchiveMessage_Holdings{Holdings: &pb.Holdings{MissingSegments: make([]*pb.IndexRange, 9)}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message := &pb.ArchiveMessage{}
		if signing.Unmarshal(encoded, message) == nil {
			c.nodes[1].Send(0, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: message}})
		}
		require.NoError(t, n.checkEvidence(0))
		if require.Value(n.service.env.GetLayout(segment)).VerifyObject(encoded, c.fixture.Log.ID, segment) == nil {
			t.Fatal("arbitrary bytes verify as an object")
		}
	})
}
