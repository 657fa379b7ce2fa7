package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// writeRefusingBucket fails each write while refusesWrites is set.
type writeRefusingBucket struct {
	objectstore.Bucket
	refusesWrites *bool
}

func (b writeRefusingBucket) Put(key string, data []byte) error {
	if *b.refusesWrites {
		return errors.New("the object store refuses writes")
	}
	return b.Bucket.Put(key, data)
}

func (v *virtualCluster) checkRedundancy(situation string, expected int32) {
	v.cluster.t.Helper()
	for index, service := range v.services {
		status, isEvicting := service.GetStatus(), service.lowWatermark.isColdTierReadable
		if status.LeastRedundancy == nil || status.GetLeastRedundancy() != expected || isEvicting && expected < 0 {
			v.cluster.t.Fatalf("%s: validator %d has the status {%v} and isEvicting = %t, expected least_redundancy %d", situation, index, status, isEvicting, expected)
		}
	}
}

// TestCorruptObjectCountsAsMissingUntilItIsRebuilt leaves the trailers intact, so only a full read shows the damage.
func TestCorruptObjectCountsAsMissingUntilItIsRebuilt(t *testing.T) {
	t.Parallel()
	v, refusesWrites := newVirtualCluster(newSealedCluster(t, 4, 40)), true
	for _, service := range v.services[:3] {
		env := service.env
		key := env.FormatOwnKey(env.GetCatalog()[1])
		object := require.Value(env.Bucket.Get(key))
		object[100+1500*env.Self] ^= 1
		require.NoError(t, env.Bucket.Put(key, object))
		env.Bucket, env.ScrubRate = writeRefusingBucket{env.Bucket, &refusesWrites}, 0
	}
	v.advanceFor(15 * time.Second)
	v.checkRedundancy("after the scrub", -1)
	v.advanceFor(3 * time.Minute)
	v.checkRedundancy("after many failed rebuilds", -1)
	v.restartServices((*Service).GetProgress)
	v.advanceFor(15 * time.Second)
	v.checkRedundancy("after a restart", -1)
	refusesWrites = false
	v.advanceFor(2 * time.Minute)
	v.checkRedundancy("after the rebuild", 2)
}

func TestObjectsCountAsMissingUntilTheFirstProbe(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	if v.services[0].IsComplete() {
		t.Error("IsComplete is true before any read of the object store")
	}
	if v.advanceFor(time.Second); !v.services[0].IsComplete() {
		t.Error("IsComplete is false although the object store is intact")
	}
}

// offlineObjectBucket also fails the reads of the whole object, which the scrub makes.
type offlineObjectBucket struct{ unreadableObjectBucket }

func (b offlineObjectBucket) Get(key string) ([]byte, error) {
	if key == b.key {
		return b.GetRange(key, 0, 1)
	}
	return b.Bucket.Get(key)
}

// damageObjects makes a validator's objects corrupt or unreadable, and prevents their rebuild.
func (v *virtualCluster) damageObjects(validator int, isCorrupt bool, segments ...*pb.Segment) {
	env := v.services[validator].env
	for _, segment := range segments {
		if key := env.FormatOwnKey(segment); isCorrupt {
			object := require.Value(env.Bucket.Get(key))
			object[100] ^= 1
			require.NoError(v.cluster.t, env.Bucket.Put(key, object))
		} else {
			env.Bucket = offlineObjectBucket{unreadableObjectBucket{env.Bucket, key}}
		}
	}
	env.Bucket, env.ScrubRate = writeRefusingBucket{env.Bucket, new(true)}, 0
}

func TestTwoDamagedSegmentsCountAsTwo(t *testing.T) {
	t.Parallel()
	for _, isCorrupt := range []bool{true, false} {
		v := newVirtualCluster(newSealedCluster(t, 4, 60))
		catalog := v.services[0].env.GetCatalog()
		v.damageObjects(0, isCorrupt, catalog[1], catalog[5])
		v.damageObjects(1, isCorrupt, catalog[3])
		checkStatus := func(situation string) {
			if status := v.services[0].GetStatus(); status.GetMissingSegments() != 2 {
				t.Errorf("%s with isCorrupt = %t, the status is {%v}, expected 2 missing segments", situation, isCorrupt, status)
			}
			v.checkRedundancy(situation, 1)
		}
		v.advanceFor(5 * time.Minute)
		checkStatus("after the scrub")
		v.restartServices((*Service).GetProgress)
		v.advanceFor(15 * time.Second)
		checkStatus("after a restart")
	}
}

func TestProbeFindsALossBetweenTwoCorruptObjects(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	service, catalog := v.services[0], v.services[0].env.GetCatalog()
	v.damageObjects(0, true, catalog[0], catalog.GetLast())
	v.advanceFor(time.Minute)
	service.repairer.Reconciler.Scrub.DueAt = time.Hour
	for _, segment := range catalog[1 : len(catalog)-1] {
		require.NoError(t, service.env.Bucket.Delete(service.env.FormatOwnKey(segment)))
	}
	if v.advanceFor(2 * environment.MaxProbeInterval); service.repairer.Reconciler.BucketLosses.Count == 0 {
		t.Errorf("the status is {%v}, and the loss of %d objects is not detected", service.GetStatus(), len(catalog)-2)
	}
}
