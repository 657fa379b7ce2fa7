package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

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
