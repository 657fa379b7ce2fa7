package archive

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/legacy/store/oldrationales"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func packOldPart(texts ...[]byte) []byte {
	return new(format.Packer).PackMessage(&pb.RationaleList{Version: signing.FormatVersion, Texts: texts})
}

// conversion has a cluster in which validator 0 has signed a rationale on every entry before protocol version 4.
type conversion struct {
	*virtualCluster
	t       *testing.T
	entries []*pb.Entry
	// parts has the packed texts of each sealed segment, and sealedIndexes their entries.
	parts         map[uint64][]byte
	sealedIndexes []uint64
	queuedCounts  map[uint64]int
}

func newConversion(t *testing.T) *conversion {
	require.SkipIfShort(t)
	sealed := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: 5, evidenceBytes: 300, hasRationales: true, forgedVoteHeight: 9},
		runningCount:  4, segmentBytes: 24 << 10, snapshotInterval: 1,
	})
	sealed.appendBlocks(40, 10)
	c := &conversion{t: t, parts: map[uint64][]byte{}, queuedCounts: map[uint64]int{}}
	_, c.entries = sealed.getModel()
	c.virtualCluster = newVirtualCluster(sealed)
	for _, segment := range sealed.ledger.GetCatalog() {
		var texts [][]byte
		for _, entry := range c.entries {
			if (format.NumberRange{First: segment.GetFirstHeight(), End: segment.GetEndHeight()}).Contains(entry.GetHeight()) {
				texts, c.sealedIndexes = append(texts, makeRationale(entry.GetIndex())), append(c.sealedIndexes, entry.GetIndex())
			}
		}
		c.parts[segment.GetNumber()] = packOldPart(texts...)
	}
	c.services[0].env.QueueOldRationales = func(entry *pb.Entry, texts [][]byte, done func(error)) {
		if len(texts) != 1 || !bytes.Equal(texts[0], makeRationale(entry.GetIndex())) {
			t.Errorf("entry %d has the texts %q, expected only its own", entry.GetIndex(), texts)
		}
		c.queuedCounts[entry.GetIndex()]++
		c.RunAfter(10*time.Millisecond, func() { done(nil) })
	}
	c.services[0].env.HasDurableRationale = func(entry *pb.Entry, _ int, _ signing.Digest, done func(bool, error)) {
		c.RunAfter(10*time.Millisecond, func() { done(c.queuedCounts[entry.GetIndex()] > 0, nil) })
	}
	sealed.nodes[0].state.Load().OldHistory.LogSize = uint64(len(c.entries))
	return c
}

func (c *conversion) eraseHotWindow() *storage.Store {
	c.services[0].env.Store = c.cluster.nodes[0].openEmptyStore()
	last := format.Catalog(c.cluster.ledger.GetCatalog()).GetLast()
	c.sealedIndexes = slices.DeleteFunc(c.sealedIndexes, func(index uint64) bool { return index >= last.GetEndIndex() })
	c.cluster.nodes[0].state.Load().OldHistory.LogSize = last.GetEndIndex()
	c.restartServices((*Service).GetProgress)
	return c.services[0].env.Store
}

// putPages gives each other validator its shards of the parts, as release 0.3 did.
func (c *conversion) putPages() {
	for number, packed := range c.parts {
		encoding, shards := c.cluster.generator.coder.Encode(packed)
		for holder := 1; holder < len(shards); holder++ {
			env := c.services[holder].env
			held := &pb.RationaleShard{
				Custodian: env.Log.Validators[0].GetName(), Encoding: encoding, Shard: shards[holder], FirstAttemptHeight: c.cluster.ledger.GetCatalog()[number].GetFirstHeight() - 1,
			}
			key := format.FormatSegmentPrefix(env.Log.ID, number) + "rationales-page-0" + env.FormatOwnSuffix()
			require.NoError(c.t, env.Bucket.Put(key, signing.Marshal(&pb.RationalePage{Shards: []*pb.RationaleShard{held}})))
		}
	}
}

func (c *conversion) checkQueuedOnce(expectedIndexes []uint64) {
	c.t.Helper()
	c.advanceFor(30 * time.Second)
	expected := map[uint64]int{}
	for _, index := range expectedIndexes {
		expected[index] = 1
	}
	if unconvertedCount := c.services[0].GetStatus().GetUnconvertedEntries(); len(expected) == 0 || !maps.Equal(c.queuedCounts, expected) || unconvertedCount > 0 {
		c.t.Errorf("unconverted_entries is %d and the queued texts by entry are %v, expected 0 and %v", unconvertedCount, c.queuedCounts, expected)
	}
}

func TestHotRationalesAreConvertedOnceBeforeAnyEviction(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.redactEntries(c.entries[0])
	if c.services[0].Advance(*c.cluster.nodes[0].state.Load()); !c.services[0].converter.NeedsHotWindow() || !c.services[0].AwaitsConversion(1) {
		t.Error("the hot window is released before the conversion")
	}
	var unredacted []uint64
	for _, entry := range c.entries[1:] {
		unredacted = append(unredacted, entry.GetIndex())
	}
	c.checkQueuedOnce(unredacted)
	c.restartServices((*Service).GetProgress)
	if c.checkQueuedOnce(unredacted); c.services[0].converter.NeedsHotWindow() || c.services[0].AwaitsConversion(1) {
		t.Error("the hot window is kept after the conversion")
	}
}

func TestArchivedRationalesOfEachReleaseAreReadAndConverted(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"unowned", "own", "restored", "spool"} {
		t.Run(location, func(t *testing.T) {
			t.Parallel()
			c := newConversion(t)
			spool, env := c.eraseHotWindow().GetRationaleSpool(), c.services[0].env
			suffix := map[string]string{"own": env.FormatOwnSuffix(), "restored": env.FormatOwnSuffix() + "-restored"}[location]
			for number, packed := range c.parts {
				if location == "spool" {
					require.NoError(t, spool.Put(fmt.Sprintf("%012d-part", number), packed))
					continue
				}
				require.NoError(t, env.Bucket.Put(format.FormatRationaleKey(env.Log.ID, number, 0, suffix), []byte("damaged")))
				require.NoError(t, env.Bucket.Put(format.FormatRationaleKey(env.Log.ID, number, 1, suffix), packed))
			}
			if text, err := c.services[0].FindOldRationale([]uint64{0}, sha256.Sum256(makeRationale(3))); !bytes.Equal(text, makeRationale(3)) {
				t.Errorf("FindOldRationale returned %q and error %v", text, err)
			}
			c.checkQueuedOnce(c.sealedIndexes)
		})
	}
}

func TestLostPartsAreConvertedFromThePagesOfTheOtherValidators(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.putPages()
	c.eraseHotWindow()
	c.silentPeers.Add(3)
	c.checkQueuedOnce(c.sealedIndexes)
}

func TestPagesWithARedactedVoteAreWithheld(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.putPages()
	c.redactEntries(c.entries[0])
	for number, isExpected := range []bool{false, true} {
		texts := oldrationales.TextsByDigest{}
		c.services[0].converter.RestoreParts(uint64(number), texts, func(err error) { require.NoError(t, err) })
		if c.advanceFor(5 * time.Second); len(texts) > 0 != isExpected {
			t.Errorf("the pages of segment %d restore %d texts, expected some: %t", number, len(texts), isExpected)
		}
	}
}

func TestOnlyAFinishedConversionIsReported(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	for _, node := range c.cluster.nodes {
		node.state.Load().OldHistory.LogSize = uint64(len(c.entries))
	}
	checkConverted := func(expected bool) {
		t.Helper()
		if actual := c.services[0].HasConvertedRationales(); actual != expected {
			t.Errorf("HasConvertedRationales is %t, expected %t", actual, expected)
		}
	}
	env := c.services[0].env
	queueRationales := env.QueueOldRationales
	env.QueueOldRationales = func(entry *pb.Entry, texts [][]byte, done func(error)) {
		env.QueueOldRationales = queueRationales
		c.RunAfter(20*time.Second, func() { queueRationales(entry, texts, done) })
	}
	c.advanceFor(15 * time.Second)
	checkConverted(false)
	c.advanceFor(30 * time.Second)
	checkConverted(true)
}

func TestFloodOfPageRequestsCausesTwoReads(t *testing.T) {
	t.Parallel()
	c := newConversion(t)
	c.putPages()
	for range 2 { // The limit applies only to concurrent reads.
		responseCount, pageCount := 0, 0
		for range maxQueuedReads {
			c.services[1].server.ServeRead(0, &pb.SegmentReadRequest{RequestsRationalePage: true}, func(response *pb.SegmentReadResponse) {
				if responseCount++; response.GetRationalePage() != nil {
					pageCount++
				}
			})
		}
		if c.advanceFor(time.Second); responseCount != maxQueuedReads || pageCount != 2 {
			t.Errorf("%d of %d responses have a page, expected 2 of %d", pageCount, responseCount, maxQueuedReads)
		}
	}
}
