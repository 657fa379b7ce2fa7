package archive

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (c *cluster) formatStoreIDKey() string {
	return format.FormatLogKey(c.fixture.Log.ID) + "/store-id"
}

// shareFirstBucket moves the objects of the first validatorCount validators into the bucket of validator 0.
func (v *virtualCluster) shareFirstBucket(validatorCount int) {
	shared := v.cluster.nodes[0].bucket
	for index, n := range v.cluster.nodes[:validatorCount] {
		for key, object := range n.readBucket("-shard-") {
			require.NoError(n.t, shared.Put(key, []byte(object)))
		}
		v.services[index].env.Bucket = shared
	}
}

// V6-2.
func TestValidatorsThatShareAnObjectStoreCountOnce(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	v.checkRedundancy("with separate stores", 4)
	for _, step := range []struct{ sharingCount, expected int32 }{{2, 3}, {4, 1}, {7, 0}} {
		v.shareFirstBucket(int(step.sharingCount))
		v.advanceFor(6 * time.Second)
		v.checkRedundancy("with a shared store", step.expected)
	}
}

// V6-2: the validators create the ID concurrently, as after an upgrade.
func TestSharedObjectStorePreventsEvictionUntilEachValidatorHasItsOwn(t *testing.T) {
	t.Parallel()
	c := newSmallWindowCluster(t)
	c.appendBlocks(60, 10)
	v := newVirtualCluster(c)
	c.fixture.Log.ByzantineCount = 1
	v.shareFirstBucket(4)
	require.NoError(t, c.nodes[0].bucket.Delete(c.formatStoreIDKey()))
	for _, n := range c.nodes {
		n.overflowWindow()
	}
	if evictedCount := v.runWithSnapshots(30*time.Second, c.nodes); evictedCount != 0 {
		t.Fatalf("%d validators have evicted into one shared store with f = 1, expected 0", evictedCount)
	}
	v.checkRedundancy("with one store", 0)
	for index, n := range c.nodes {
		v.services[index].env.Bucket = n.bucket
	}
	if evictedCount := v.runWithSnapshots(30*time.Second, c.nodes); evictedCount != 4 {
		t.Errorf("%d validators have evicted with separate stores, expected 4", evictedCount)
	}
	v.checkRedundancy("with separate stores", 2)
}

// V6-94: the validators read the ID at different times.
func TestSharedObjectStoreNeverCountsTwiceWhileItsIDIsReplaced(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	v.shareFirstBucket(3)
	v.advanceFor(6 * time.Second)
	shared, key, isStale := v.cluster.nodes[0].bucket, v.cluster.formatStoreIDKey(), true
	oldID := require.Value(shared.Get(key))
	v.services[2].env.Bucket = staleObjectBucket{shared, key, oldID, &isStale}
	require.NoError(t, shared.Delete(key))
	for step := range 100 {
		isStale = step < 24 // Validator 2 misses the new ID by one read.
		v.advanceFor(250 * time.Millisecond)
		for index, service := range v.services {
			if redundancy := service.GetStatus().GetLeastRedundancy(); redundancy > 0 {
				t.Fatalf("step %d: validator %d has least_redundancy %d, expected at most 0", step, index, redundancy)
			}
		}
	}
	v.checkRedundancy("with the new ID", 0)
}

// V6-94: a validator that starts has no old ID to give up.
func TestSharedObjectStoreNeverCountsTwiceIfValidatorsStartWithDifferentIDs(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	v.shareFirstBucket(3)
	shared, key, isStale := v.cluster.nodes[0].bucket, v.cluster.formatStoreIDKey(), true
	for index, service := range v.services[:3] {
		watermarkKey := format.FormatLogKey(v.cluster.fixture.Log.ID) + "/watermark" + service.env.FormatOwnSuffix()
		require.NoError(t, shared.Put(watermarkKey, []byte{byte(index)}))
	}
	v.services[2].env.Bucket = staleObjectBucket{shared, key, require.Value(shared.Get(key)), &isStale}
	require.NoError(t, shared.Delete(key))
	v.restartServices(func(*Service) *pb.ArchiveProgress {
		return &pb.ArchiveProgress{NextSegment: format.Catalog(v.cluster.ledger.GetCatalog()).GetSealedCount()}
	})
	for step := range 120 {
		isStale = step < 4 // Only the first read of validator 2 precedes the replacement.
		v.advanceFor(250 * time.Millisecond)
		newID, oldID := v.services[0].GetStatus().GetObjectStoreId(), v.services[2].GetStatus().GetObjectStoreId()
		if newID != "" && oldID != "" && newID != oldID {
			t.Fatalf("step %d: the validators of one store report the IDs %s and %s", step, newID, oldID)
		}
	}
	v.checkRedundancy("with the new ID", 0)
}

// staleObjectBucket returns content for key while isStale is set.
type staleObjectBucket struct {
	objectstore.Bucket
	key     string
	content []byte
	isStale *bool
}

func (b staleObjectBucket) Get(key string) ([]byte, error) {
	if key == b.key && *b.isStale {
		return b.content, nil
	}
	return b.Bucket.Get(key)
}

func TestCopyOfAnObjectStoreCountsOnceItsIDIsRemoved(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	nodes, key := v.cluster.nodes, v.cluster.formatStoreIDKey()
	id := require.Value(nodes[0].bucket.Get(key))
	for _, replacement := range [][]byte{nil, []byte("not an ID")} {
		require.NoError(t, nodes[1].bucket.Put(key, append(id, "\r\n"...)))
		v.advanceFor(6 * time.Second)
		v.checkRedundancy("with a copied ID", 1)
		if replacement == nil {
			require.NoError(t, nodes[1].bucket.Delete(key))
		} else {
			require.NoError(t, nodes[1].bucket.Put(key, replacement))
		}
		v.advanceFor(6 * time.Second)
		v.checkRedundancy("while the peer can still have the old ID of a shared store", 1)
		v.advanceFor(15 * time.Second)
		v.checkRedundancy("with a new ID", 2)
	}
}

func TestObjectStoreWithoutAnIDAddsNoRedundancy(t *testing.T) {
	t.Parallel()
	v, refusesWrites := newVirtualCluster(newSealedCluster(t, 4, 40)), true
	service := v.services[0]
	require.NoError(t, service.env.Bucket.Delete(v.cluster.formatStoreIDKey()))
	service.env.Bucket = writeRefusingBucket{service.env.Bucket, &refusesWrites}
	v.advanceFor(15 * time.Second)
	v.checkRedundancy("without an ID", 1)
	if status := service.GetStatus(); status.GetObjectStoreError() == "" || service.IsComplete() {
		t.Errorf("the status is {%v}, expected object_store_error and an incomplete history", status)
	}
	refusesWrites = false
	v.advanceFor(15 * time.Second)
	v.checkRedundancy("with an ID", 2)
}
