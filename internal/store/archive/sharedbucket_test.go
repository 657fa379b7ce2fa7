package archive

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/verify"
)

// newSharedBucketCluster gives all validators the same empty bucket.
func newSharedBucketCluster(t *testing.T) (*virtualCluster, Bucket) {
	v, bucket := newVirtualCluster(newSealedCluster(t, 4, 40)), storage.NewObjectDirectory(vfs.NewMem(), "/bucket")
	for _, service := range v.services {
		service.env.Bucket = bucket
	}
	return v, bucket
}

// interleavingBucket calls beforePut before each write.
type interleavingBucket struct {
	Bucket
	beforePut func()
}

func (b interleavingBucket) Put(key string, data []byte) error {
	b.beforePut()
	return b.Bucket.Put(key, data)
}

func TestConcurrentUploadsToASharedBucketKeepAllRationales(t *testing.T) {
	t.Parallel()
	v, bucket := newSharedBucketCluster(t)
	texts := [][]byte{[]byte("of validator 0"), []byte("of validator 1"), []byte("under a key without an owner")}
	require.NoError(t, bucket.Put(formatSegmentPrefix(v.cluster.fixture.Log.ID, 0)+"rationales-0", packRationales(texts[2:])))
	putText := func(validator int) {
		require.Value(v.services[validator].env.putRationales(0, 0, packRationales(texts[validator:][:1])))
	}
	v.services[0].env.Bucket = interleavingBucket{bucket, func() { putText(1) }}
	putText(0)
	for validator, text := range texts {
		if _, err := v.services[validator].FindRationale([]uint64{0}, sha256.Sum256(text)); err != nil {
			t.Errorf("FindRationale of %q returned error %v", text, err)
		}
	}
}

func TestStaleValidatorKeepsTheLaterAnchorOfASharedBucket(t *testing.T) {
	t.Parallel()
	v, bucket := newSharedBucketCluster(t)
	catalog := v.services[0].env.getCatalog()
	v.services[1].SetCatalog(slices.Clone(catalog[:1]))
	for index, service := range v.services[:2] {
		service.anchor.updateAnchor(v.cluster.nodes[index].state.Load().Certificate, false)
		v.runFor(time.Second)
	}
	if set, errs := readAnchors(verify.New(v.cluster.fixture.Log), &offlineStore{bucket: bucket}); set.sealedCount != catalog.getSealedCount() {
		t.Errorf("sealedCount is %d with errors %v, expected %d", set.sealedCount, errs, catalog.getSealedCount())
	}
}

func TestStaleValidatorKeepsTheAnchorOfALaterUpload(t *testing.T) {
	t.Parallel()
	v, bucket := newSharedBucketCluster(t)
	catalog, certificate := v.services[0].env.getCatalog(), v.cluster.nodes[0].state.Load().Certificate
	require.NoError(t, v.services[0].env.putAnchor(catalog[:3], certificate))
	require.NoError(t, v.services[1].env.putAnchor(catalog[:1], certificate))
	set, errs := readAnchors(verify.New(v.cluster.fixture.Log), &offlineStore{bucket: bucket})
	if len(set.anchors) != 1 || len(set.anchors[0].GetCatalog()) != 3 {
		t.Errorf("the bucket has %d anchors and the errors %v, expected one anchor with 3 segments", len(set.anchors), errs)
	}
}
