package archive

import (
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
