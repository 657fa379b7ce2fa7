package archive

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// TestSilentPeerDoesNotDelayAFailedFetch has two peers that refuse the read, so the third cannot complete it.
func TestSilentPeerDoesNotDelayAFailedFetch(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	reader, segment := v.services[0], v.services[0].env.GetCatalog()[0]
	require.NoError(t, reader.env.Bucket.Delete(reader.env.FormatOwnKey(segment)))
	for _, refusing := range v.services[1:3] {
		refusing.server.quotas[0].ChargeBytes(0, readquota.ClusterRate)
	}
	v.silentPeers.Add(3)
	var fetchErr error
	reader.fetcher.FetchRun(format.MakeUnitRun(segment, segment.GetHeader()), func(_ *format.DecodedRun, err error) { fetchErr = err })
	v.runFor(2 * read.HedgeDelay)
	require.ErrorIs(t, fetchErr, read.ErrUnavailable)
}

// TestWrongPaddingIsAttributedToItsSender corrupts a byte that follows the content, which therefore still has its root.
func TestWrongPaddingIsAttributedToItsSender(t *testing.T) {
	coder, content := require.Value(erasure.NewCoder(4, 2)), []byte("odd")
	encoding, shards := coder.Encode(content)
	var rows []read.ReceivedRow
	for index, shard := range shards {
		rows = append(rows, read.ReceivedRow{Peer: index, ShardIndex: index, Data: bytes.Clone(shard.GetData())})
	}
	rows[1].Data[1] ^= 1
	current := &read.Fetch{Run: format.Run{Encodings: []*pb.Encoding{encoding}}, Layout: format.Layout{Coder: coder}, Request: &pb.SegmentReadRequest{Length: 2}}
	decoded, wrongPeers := current.DecodeRows(rows)
	if decoded == nil || !bytes.Equal(decoded.Contents[0], content) || wrongPeers != validatorset.New(1) {
		t.Errorf("decoded %v with wrong peers %v, expected %q with wrong peer 1", decoded, slices.Collect(wrongPeers.All()), content)
	}
}

// TestRestorationFasterThanTheReadQuotaCompletes has an object that exceeds the burst of the peers' quotas.
func TestRestorationFasterThanTheReadQuotaCompletes(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	restoring, segment := v.services[0], v.services[0].env.GetCatalog()[0]
	bucket, key := restoring.env.Bucket, restoring.env.FormatOwnKey(segment)
	original := require.Value(bucket.Get(key))
	require.NoError(t, bucket.Delete(key))
	for _, service := range v.services {
		service.server.quotas[0].Quota = readquota.New(readquota.ClusterRate / 2048) // Each peer's share is 2,048 bytes per second.
		service.server.repairQuotas[0].ChargeBytes(0, 3600*readquota.ClusterRate)    // Each span is refused.
	}
	restoreErr := errors.New("the restoration has not finished")
	restoring.repairer.Reconciler.Restorer.RestoreObject(segment, func(err error) { restoreErr = err })
	v.runFor(time.Minute)
	require.NoError(t, restoreErr)
	if !bytes.Equal(require.Value(bucket.Get(key)), original) {
		t.Error("the restored object differs from the original")
	}
}

// badSectorBucket fails each read of the whole object at badKey until that object is replaced.
type badSectorBucket struct {
	objectstore.Bucket
	badKey string
}

func (b *badSectorBucket) Get(key string) ([]byte, error) {
	if key == b.badKey {
		return nil, &fs.PathError{Op: "read", Path: key, Err: syscall.EIO}
	}
	return b.Bucket.Get(key)
}

func (b *badSectorBucket) Put(key string, data []byte) error {
	if key == b.badKey {
		b.badKey = ""
	}
	return b.Bucket.Put(key, data)
}

func TestScrubReplacesAnObjectWithABadSector(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	scrubbing := v.services[0]
	key := scrubbing.env.FormatOwnKey(scrubbing.env.GetCatalog()[0])
	original := require.Value(scrubbing.env.Bucket.Get(key))
	bucket := &badSectorBucket{scrubbing.env.Bucket, key}
	scrubbing.env.Bucket = bucket
	scrubbing.repairer.Reconciler.ReconcileObjects()
	v.runFor(time.Minute)
	if object, err := bucket.Get(key); !bytes.Equal(object, original) {
		t.Errorf("after the scrub the object has %d bytes and error %v, expected the original %d bytes", len(object), err, len(original))
	}
}

// newClusterWithFiveLiars leaves objects to the first holderCount of 64 validators. The liars alter only evidence rows,
// so no proof exposes them.
func newClusterWithFiveLiars(t *testing.T, holderCount int) *virtualCluster {
	v := newVirtualCluster(newSealedCluster(t, 64, 12))
	require.NoError(t, v.checkEvidence(0, 0))
	for _, n := range v.cluster.nodes[1:6] {
		n.bucket.isLying.Store(true)
	}
	for _, n := range v.cluster.nodes[holderCount:] {
		n.eraseBucket()
	}
	v.decodeTime = read.MaxDecodeAttempts * time.Millisecond
	return v
}

func TestReadFetchesMoreRowsAfterAFailedDecoding(t *testing.T) {
	t.Parallel()
	require.NoError(t, newClusterWithFiveLiars(t, 48).checkEvidence(0, 1))
}

func TestReadFindsTheOnlyCorrectSubsetOfRows(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "P20", newClusterWithFiveLiars(t, 27).checkEvidence(0, 1), "fewer than 22 validators returned correct shards")
}

func TestRetryUsesTheLiarsThatAnEarlierReadHasFound(t *testing.T) {
	t.Parallel()
	v := newClusterWithFiveLiars(t, 28)
	v.decodeTime = read.FetchTimeout / 20
	require.ErrorIs(t, v.checkEvidence(0, 1), read.ErrUnavailable)
	v.decodeTime = time.Millisecond
	v.runFor(read.MaxLiarSearchTime)
	v.decodeTime = read.FetchTimeout / 20
	for index := range uint64(4) {
		require.NoError(t, v.checkEvidence(0, index))
	}
}
