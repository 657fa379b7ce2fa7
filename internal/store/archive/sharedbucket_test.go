package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/offline"
	"github.com/pilgrim-cloud/declog/internal/store/archive/seal"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/verify"
)

// newSharedBucketCluster gives all validators the same empty bucket.
func newSharedBucketCluster(t *testing.T) (*virtualCluster, objectstore.Bucket) {
	v, bucket := newVirtualCluster(newSealedCluster(t, 4, 40)), storage.NewObjectDirectory(vfs.NewMem(), "/bucket")
	for _, service := range v.services {
		service.env.Bucket = bucket
	}
	return v, bucket
}

func TestStaleValidatorKeepsTheLaterAnchorOfASharedBucket(t *testing.T) {
	t.Parallel()
	v, bucket := newSharedBucketCluster(t)
	catalog := v.services[0].env.GetCatalog()
	v.services[1].SetCatalog(slices.Clone(catalog[:1]))
	for index, service := range v.services[:2] {
		service.anchor.UpdateAnchor(v.cluster.nodes[index].state.Load().Certificate, false)
		v.runFor(time.Second)
	}
	if set, errs := offline.ReadAnchors(verify.New(v.cluster.fixture.Log), &offline.OfflineStore{Bucket: bucket}); set.SealedCount != catalog.GetSealedCount() {
		t.Errorf("sealedCount is %d with errors %v, expected %d", set.SealedCount, errs, catalog.GetSealedCount())
	}
}

func TestStaleValidatorKeepsTheAnchorOfALaterUpload(t *testing.T) {
	t.Parallel()
	v, bucket := newSharedBucketCluster(t)
	catalog, certificate := v.services[0].env.GetCatalog(), v.cluster.nodes[0].state.Load().Certificate
	require.NoError(t, seal.PutAnchor(v.services[0].env, catalog[:3], certificate))
	require.NoError(t, seal.PutAnchor(v.services[1].env, catalog[:1], certificate))
	set, errs := offline.ReadAnchors(verify.New(v.cluster.fixture.Log), &offline.OfflineStore{Bucket: bucket})
	if len(set.Anchors) != 1 || len(set.Anchors[0].GetCatalog()) != 3 {
		t.Errorf("the bucket has %d anchors and the errors %v, expected one anchor with 3 segments", len(set.Anchors), errs)
	}
}
