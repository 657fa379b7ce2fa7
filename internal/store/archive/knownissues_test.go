package archive

import (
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

func TestBackupWithTooFewAnchorsAppliesALaterRedaction(t *testing.T) {
	t.Parallel()
	v, item := newVirtualCluster(newSealedCluster(t, 4, 20)), &pb.Item{Digest: []byte("redacted")}
	v.cluster.fixture.Log.ByzantineCount = 1
	for _, n := range v.cluster.nodes {
		n.eraseBucket()
	}
	peer, anchor := v.services[1].env, &pb.ArchiveAnchor{Redactions: &pb.RedactionList{ItemDigests: [][]byte{item.GetDigest()}}}
	require.NoError(t, peer.Bucket.Put(peer.formatSealedAnchorKey(), signing.Marshal(anchor)))
	v.services[0].LoadLaterAnchor(1, func() {})
	v.runFor(time.Minute)
	var err error
	if !v.services[0].env.Store.GetRedactions().ContainsItem(item) {
		err = errors.New("validator 0 lacks the redaction")
	}
	knownbug.ExpectFailure(t, "OA8", err)
}
