package archive

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func (n *testNode) openEmptyStore() *storage.Store {
	store, _, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/data", LogID: n.fixture.Log.ID, OpenIndex: storage.OpenMemoryIndex})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, store.Close()) })
	store.SkipTo(n.ledger.GetCheckpoint().GetHeight(), n.ledger.GetCheckpoint().GetLogSize(), n.ledger.GetFrontier())
	return store
}

// eraseHistory empties the object stores and the hot windows of validators, and restarts all services.
func (v *virtualCluster) eraseHistory(validators ...int) {
	for _, index := range validators {
		n := v.cluster.nodes[index]
		store := n.openEmptyStore()
		store.AdoptRedactionList(v.services[index].env.Store.GetRedactions().GetList())
		n.eraseBucket()
		v.services[index].env.Store = store
	}
	v.restartServices((*Service).GetProgress)
}

func (v *virtualCluster) hasRationale(validator int, text []byte) bool {
	_, err := v.services[validator].FindRationale([]uint64{0}, sha256.Sum256(text))
	return err == nil
}

// newDispersedCluster returns a cluster whose validators hold shards of all rationales of validator 0.
func newDispersedCluster(t *testing.T, validatorCount int) *virtualCluster {
	v := newVirtualCluster(newSealedCluster(t, validatorCount, 40))
	v.advanceFor(30 * time.Second)
	return v
}

func TestRationalesSurviveTheLossOfEachValidatorInTurn(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	for _, index := range []int{0, 1, 2, 3, 0} {
		v.eraseHistory(index)
		v.advanceFor(time.Minute)
		v.checkRationales()
	}
}

// The second loss leaves only shards that were collected after the first.
func TestRationalesAreRestoredFromAnyTPlusOneObjectStores(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	for _, lost := range [][]int{{0, 1, 2, 3}, {0, 4, 5, 6}} {
		v.eraseHistory(lost...)
		v.advanceFor(time.Minute)
		v.checkRationales()
	}
}

func TestRestorationOfRationalesIsRepeatedForASilentHolder(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	v.cluster.fixture.Log.ByzantineCount = 1
	v.silentPeers.Add(6)
	v.eraseHistory(0, 1, 2, 3)
	v.advanceFor(time.Minute)
	v.silentPeers = validatorset.Set{}
	v.advanceFor(time.Minute)
	v.checkRationales()
}

func TestLyingAndSilentHoldersNeitherForgeNorBlockRationales(t *testing.T) {
	t.Parallel()
	v, forged := newVirtualCluster(newSealedCluster(t, 10, 40)), []byte("forged")
	v.cluster.fixture.Log.ByzantineCount = 1
	v.silentPeers.Add(2)
	v.advanceFor(time.Minute)
	liar, page := v.services[1].env, &pb.RationalePage{}
	encoding, shards := require.Value(liar.getLayout(liar.getCatalog()[0])).Encode(packRationales([][]byte{forged}))
	for _, shard := range shards {
		page.Shards = append(page.Shards, &pb.RationaleShard{Custodian: liar.Log.Validators[0].GetName(), Encoding: encoding, Shard: shard})
	}
	require.NoError(t, liar.Bucket.Put(liar.formatPageKey(0, 0), signing.Marshal(page)))
	stored, _, err := liar.readPage(1, 0)
	require.NoError(t, err)
	stored[0].Shard.Data[0] ^= 1
	require.NoError(t, liar.Bucket.Put(liar.formatPageKey(1, 0), signing.Marshal(&pb.RationalePage{Shards: stored})))
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	if v.checkRationales(); v.hasRationale(0, forged) || !v.services[0].IsComplete() {
		t.Errorf("the forged text is stored: %t, and IsComplete is %t", v.hasRationale(0, forged), v.services[0].IsComplete())
	}
}

func TestPageKeepsTwoShardsOfACustodianThatChangesItsPart(t *testing.T) {
	t.Parallel()
	env := newDispersedCluster(t, 4).services[1].env
	segment := env.getCatalog()[0]
	before, _, _ := env.readPage(0, 0)
	for version := range 5 {
		encoding, shard := require.Value(env.getLayout(segment)).EncodeShard([]byte{byte(version)}, 1)
		require.NoError(t, env.extendPage(segment, 0, []*pb.RationaleShard{{Custodian: before[0].GetCustodian(), Encoding: encoding, Shard: shard}}))
	}
	if after, _, _ := env.readPage(0, 0); len(after) != 2 || !bytes.Equal(after[0].GetShard().GetData(), before[0].GetShard().GetData()) {
		t.Errorf("the page has the shards %v, expected the first and the latest", after)
	}
}

func TestEachPageHoldsOnePartOfAllCustodians(t *testing.T) {
	t.Parallel()
	const partCount, textBytes = 3, 64 << 10
	v := newVirtualCluster(newSealedCluster(t, 7, 20))
	makeText := func(validator, part int) []byte {
		text := make([]byte, textBytes)
		require.Value(rand.NewChaCha8([32]byte{byte(validator), byte(part)}).Read(text))
		return text
	}
	for validator, service := range v.services[1:] {
		for part := range partCount {
			require.Value(service.env.putRationales(0, 0, packRationales([][]byte{makeText(validator+1, part)})))
		}
	}
	v.advanceFor(30 * time.Second)
	pages, storedBytes := v.cluster.nodes[0].readBucket(fmt.Sprintf("%012d-rationales-page", 0)), 0
	for _, page := range pages {
		storedBytes += len(page)
	}
	if maxBytes := 6 * partCount * (textBytes/3 + 512); len(pages) != partCount || storedBytes > maxBytes {
		t.Errorf("segment 0 has %d pages with %d bytes, expected %d with at most %d", len(pages), storedBytes, partCount, maxBytes)
	}
	v.eraseHistory(3, 4)
	v.advanceFor(time.Minute)
	for part := range partCount {
		if !v.hasRationale(3, makeText(3, part)) || !v.hasRationale(4, makeText(4, part)) {
			t.Errorf("validator 3 or 4 has not restored part %d", part)
		}
	}
}

func TestRestorationOmitsOnlyTheRationalesOfARedactedBlock(t *testing.T) {
	t.Parallel()
	for _, isCollectedAgain := range []bool{false, true} {
		v := newDispersedCluster(t, 4)
		_, entries := v.cluster.getModel()
		if !isCollectedAgain {
			v.eraseHistory(0)
		}
		if v.redactEntries(entries[0]); isCollectedAgain {
			v.advanceFor(time.Minute)
			v.eraseHistory(0)
		}
		v.advanceFor(time.Minute)
		if actual := v.hasRationale(0, makeRationale(v.services[0].env.getCatalog()[0].GetEndIndex()-1)); actual != isCollectedAgain {
			t.Errorf("the last rationale of segment 0 is restored: %t, expected %t", actual, isCollectedAgain)
		}
		for validator := range v.services {
			if v.hasRationale(validator, makeRationale(0)) {
				t.Errorf("with isCollectedAgain = %t, validator %d has received the rationale of the redacted entry", isCollectedAgain, validator)
			}
		}
	}
}

func TestScrubRepairsSingleRationaleObjects(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	author, holder, pages := v.services[0].env, v.services[1].env, v.cluster.nodes[1].readBucket("page")
	v.deletePageRecord(1)
	require.NoError(t, author.Bucket.Delete(formatRationaleKey(author.Log.ID, 0, 0, author.formatOwnSuffix())))
	require.NoError(t, holder.Bucket.Put(holder.formatPageKey(1, 0), []byte("corrupt")))
	for _, env := range []*environment{author, holder} {
		env.ScrubRate, env.ScrubInterval = 0, time.Second
	}
	v.restartServices((*Service).GetProgress)
	v.advanceFor(3 * time.Minute)
	if v.checkRationales(); !maps.Equal(v.cluster.nodes[1].readBucket("page"), pages) {
		t.Error("the corrupt page is not repaired")
	}
}

func TestInterruptedCollectionOfRationalesResumesWithASilentHolder(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	v.cluster.fixture.Log.ByzantineCount = 1
	v.silentPeers.Add(6)
	for _, service := range v.services[3:] {
		require.NoError(t, service.env.Bucket.Delete(service.env.formatPageKey(0, 0)))
	}
	v.restartServices(discardProgress)
	v.advanceFor(time.Minute)
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	v.checkRationales()
}

func TestUnsealedRationaleSurvivesTheLossOfItsAuthor(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	digest := sha256.Sum256(makeRationale(v.cluster.ledger.GetCheckpoint().GetLogSize() - 1))
	require.Value(v.services[0].env.Store.GetRationale(digest))
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	_, err := v.services[0].env.Store.GetRationale(digest)
	knownbug.ExpectFailure(t, "P1", err)
}

func TestFloodOfPageRequestsCausesTwoReads(t *testing.T) {
	t.Parallel()
	v, responseCount, pageCount := newDispersedCluster(t, 4), 0, 0
	for range maxQueuedReads {
		v.services[1].server.serveRead(2, &pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_HELD}, func(response *pb.SegmentReadResponse) {
			if responseCount++; response.GetRationalePage() != nil {
				pageCount++
			}
		})
	}
	if v.runFor(time.Second); responseCount != maxQueuedReads || pageCount != 2 {
		t.Errorf("%d of %d responses have a page, expected 2 of %d", pageCount, responseCount, maxQueuedReads)
	}
}
