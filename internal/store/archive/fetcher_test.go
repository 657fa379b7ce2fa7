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
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// TestSilentPeerDoesNotDelayAFailedFetch has two peers that refuse the read, so the third cannot complete it.
func TestSilentPeerDoesNotDelayAFailedFetch(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	reader, segment := v.services[0], v.services[0].env.getCatalog()[0]
	require.NoError(t, reader.env.Bucket.Delete(reader.env.formatOwnKey(segment)))
	for _, refusing := range v.services[1:3] {
		refusing.server.quotas[0].ChargeBytes(0, readquota.ClusterRate)
	}
	v.silentPeers.Add(3)
	var fetchErr error
	reader.fetcher.fetchRun(makeUnitRun(segment, segment.GetHeader()), func(_ *decodedRun, err error) { fetchErr = err })
	v.runFor(2 * hedgeDelay)
	require.ErrorIs(t, fetchErr, ErrUnavailable)
}

// TestWrongPaddingIsAttributedToItsSender corrupts a byte that follows the content, which therefore still has its root.
func TestWrongPaddingIsAttributedToItsSender(t *testing.T) {
	coder, content := require.Value(erasure.NewCoder(4, 2)), []byte("odd")
	encoding, shards := coder.Encode(content)
	var rows []receivedRow
	for index, shard := range shards {
		rows = append(rows, receivedRow{index, index, bytes.Clone(shard.GetData())})
	}
	rows[1].data[1] ^= 1
	current := &fetch{run: run{encodings: []*pb.Encoding{encoding}}, layout: layout{Coder: coder}, request: &pb.SegmentReadRequest{Length: 2}}
	decoded, wrongPeers := current.decodeRows(rows)
	if decoded == nil || !bytes.Equal(decoded.contents[0], content) || wrongPeers != validatorset.New(1) {
		t.Errorf("decoded %v with wrong peers %v, expected %q with wrong peer 1", decoded, slices.Collect(wrongPeers.All()), content)
	}
}

// TestRestorationFasterThanTheReadQuotaCompletes has an object that exceeds the burst of the peers' quotas.
func TestRestorationFasterThanTheReadQuotaCompletes(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	restoring, segment := v.services[0], v.services[0].env.getCatalog()[0]
	bucket, key := restoring.env.Bucket, restoring.env.formatOwnKey(segment)
	original := require.Value(bucket.Get(key))
	require.NoError(t, bucket.Delete(key))
	for _, service := range v.services {
		service.server.quotas[0].Quota = readquota.New(readquota.ClusterRate / 2048) // Each peer's share is 2,048 bytes per second.
	}
	restoreErr := errors.New("the restoration has not finished")
	restoring.reconciler.restorer.restoreObject(segment, func(err error) { restoreErr = err })
	v.runFor(time.Minute)
	require.NoError(t, restoreErr)
	if !bytes.Equal(require.Value(bucket.Get(key)), original) {
		t.Error("the restored object differs from the original")
	}
}

// badSectorBucket fails each read of the whole object at badKey until that object is replaced.
type badSectorBucket struct {
	Bucket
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
	key := scrubbing.env.formatOwnKey(scrubbing.env.getCatalog()[0])
	original := require.Value(scrubbing.env.Bucket.Get(key))
	bucket := &badSectorBucket{scrubbing.env.Bucket, key}
	scrubbing.env.Bucket = bucket
	scrubbing.reconciler.reconcileObjects()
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
	v.decodeTime = maxDecodeAttempts * time.Millisecond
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
	v.decodeTime = fetchTimeout / 20
	require.ErrorIs(t, v.checkEvidence(0, 1), ErrUnavailable)
	v.decodeTime = time.Millisecond
	v.runFor(maxLiarSearchTime)
	v.decodeTime = fetchTimeout / 20
	for index := range uint64(4) {
		require.NoError(t, v.checkEvidence(0, index))
	}
}
