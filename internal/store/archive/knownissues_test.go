package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestScrubRepairsAllPagesOfRationales(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	holder := v.cluster.nodes[1]
	pages := holder.readBucket("page")
	for key := range pages {
		require.NoError(t, holder.bucket.Put(key, []byte("corrupt")))
	}
	v.services[1].env.ScrubRate = 0
	v.restartServices((*Service).GetProgress)
	if v.advanceFor(time.Minute); v.services[1].reconciler.nextPassAt == 0 {
		t.Fatal("the scrub has not finished a pass")
	}
	var err error
	for key, actual := range holder.readBucket("page") {
		if actual != pages[key] {
			err = fmt.Errorf("page %s is not repaired", key)
		}
	}
	knownbug.ExpectFailure(t, "P1", err)
}

func TestHoldersRefuseShardsOfTextsWithoutAVote(t *testing.T) {
	t.Parallel()
	v, text := newVirtualCluster(newSealedCluster(t, 4, 20)), make([]byte, maxRationalePartBytes)
	require.Value(rand.NewChaCha8([32]byte{}).Read(text))
	require.Value(v.services[1].env.putRationales(0, 0, packRationales([][]byte{text})))
	v.advanceFor(30 * time.Second)
	shards, _, err := v.services[0].env.readPage(0, 0)
	if require.NoError(t, err); len(shards) > 0 { // Only validator 0 has signed rationales.
		err = fmt.Errorf("validator 0 stores %d bytes for %s", len(shards[0].GetShard().GetData()), shards[0].GetCustodian())
	}
	knownbug.ExpectFailure(t, "P1", err)
}

func TestNoPeerServesShardsOfALateVoteOnARedactedEntry(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, lateVoteBlocks+40))
	_, entries := v.cluster.getModel()
	number, texts := v.services[0].env.getCatalog().getSealedCount()-1, [][]byte{[]byte("redacted")}
	require.Value(v.services[0].env.putRationales(number, 0, packRationales(texts, entries[0].GetDecision().GetFirstHeight())))
	v.advanceFor(time.Minute)
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	var err error
	if _, findErr := v.services[0].FindRationale([]uint64{number}, sha256.Sum256(texts[0])); findErr == nil {
		err = errors.New("the holders have served shards of the rationale")
	}
	knownbug.ExpectFailure(t, "AB7", err)
}

func TestBackupWithoutAnAnchorAppliesThoseOfItsPeers(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	catalog, item := v.services[0].env.getCatalog(), &pb.Item{Digest: []byte("redacted")}
	anchor := &pb.ArchiveAnchor{Catalog: catalog[1:], Redactions: &pb.RedactionList{ItemDigests: [][]byte{item.GetDigest()}}}
	for index, service := range v.services {
		encoded := signing.Marshal(anchor)
		if index == 0 {
			encoded = []byte("corrupt")
		}
		require.NoError(t, service.env.Bucket.Put(service.env.formatSealedAnchorKey(), encoded))
		service.SetCatalog(catalog[:3])
		service.LoadLaterAnchor(catalog[2].GetEndIndex(), func() {})
	}
	v.runFor(time.Minute)
	for id, isApplied := range map[string]bool{
		"OA5": v.services[0].GetStatus().GetFirstRetainedIndex() == catalog[1].GetFirstIndex(),
		"OA8": v.services[0].env.Store.GetRedactions().ContainsAnyItem(&pb.Manifest{Items: []*pb.Item{item}}),
	} {
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			var err error
			if !isApplied {
				err = errors.New("validator 0 ignores the anchors of its peers")
			}
			knownbug.ExpectFailure(t, id, err)
		})
	}
}
