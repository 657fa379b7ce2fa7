package archive

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// deletePageRecord leaves the repair of a validator's lost pages to the mechanism that the caller tests.
func (v *virtualCluster) deletePageRecord(validator int) {
	require.NoError(v.cluster.t, v.services[validator].env.Store.GetRationaleSpool().Delete(latestPageKey))
}

func TestRollbackThatLosesOnlyTheLatestPageIsRepaired(t *testing.T) {
	t.Parallel()
	for _, nextEvent := range []string{"probe", "restart", "upload"} {
		v := newDispersedCluster(t, 7)
		holder, env := v.cluster.nodes[1], v.services[1].env
		pages := holder.readBucket("page")
		v.silentPeers.Add(0)
		require.NoError(t, holder.bucket.Delete(slices.Max(slices.Collect(maps.Keys(pages)))))
		switch firstKey := env.formatPageKey(0, 0); nextEvent {
		case "restart":
			v.restartServices((*Service).GetProgress)
		case "upload":
			require.NoError(t, env.uploadPage(0, firstKey, []byte(pages[firstKey])))
		default:
			v.advanceFor(maxProbeInterval)
		}
		for deadline := v.now + time.Minute; !v.services[1].IsComplete() && v.now < deadline; {
			v.advanceFor(maintenanceInterval)
		}
		if actual := holder.readBucket("page"); !v.services[1].IsComplete() || !maps.Equal(actual, pages) {
			t.Errorf("after the next %s, %d of %d pages exist, and IsComplete is %t", nextEvent, len(actual), len(pages), v.services[1].IsComplete())
		}
	}
}

func TestCrashBeforeTheRecordOfAnExtendedPageIsNoLoss(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	env := v.services[1].env
	lastNumber, record := env.getCatalog().getSealedCount()-1, require.Value(env.Store.GetRationaleSpool().Get(latestPageKey))
	require.Value(v.services[2].env.putRationales(lastNumber, 0, packRationales([][]byte{[]byte("text")}, 1)))
	v.services[1].collector.repeatSegment(lastNumber)
	v.advanceFor(maxProbeInterval)
	if shards, _, err := env.readPage(lastNumber, 0); len(shards) != 2 {
		t.Fatalf("readPage returned %d shards and the error %v, expected 2 shards", len(shards), err)
	}
	require.NoError(t, env.Store.GetRationaleSpool().Put(latestPageKey, record))
	v.restartServices((*Service).GetProgress)
	if v.advanceFor(2 * maxProbeInterval); v.services[1].hasLostBucket {
		t.Error("hasLostBucket is true for an intact object store")
	}
}

func TestReplacementOfTheLatestPageAfterAFailedReadIsNoLoss(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	env := v.services[1].env
	key := env.formatPageKey(0, 0)
	require.NoError(t, env.uploadPage(0, key, []byte("original")))
	env.Bucket = &readBackFailingBucket{Bucket: env.Bucket, key: key}
	require.NoError(t, env.uploadPage(0, key, []byte("redacted")))
	if v.advanceFor(2 * maxProbeInterval); v.services[1].hasLostBucket {
		t.Error("hasLostBucket is true for an intact object store")
	}
}
