package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// writeRefusingBucket fails each write while refusesWrites is set.
type writeRefusingBucket struct {
	Bucket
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
		key := env.formatOwnKey(env.getCatalog()[1])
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
