package archive

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// newEvictionCluster returns a cluster whose validators have exchanged their reports, have evicted nothing, and do not scrub.
func newEvictionCluster(t *testing.T) *virtualCluster {
	c := newSmallWindowCluster(t)
	c.appendBlocks(60, 10)
	v := newVirtualCluster(c)
	v.advanceFor(30 * time.Second)
	for _, service := range v.services {
		service.repairer.Reconciler.Scrub.DueAt = 24 * time.Hour
	}
	return v
}

// deleteSecondObject deletes an object that no probe reads, and that has entries of the first partition.
func (n *testNode) deleteSecondObject() {
	require.NoError(n.t, n.bucket.Delete(slices.Sorted(maps.Keys(n.readBucket("-shard-")))[1]))
}

// zeroFillSecondObject keeps the length of the object that deleteSecondObject deletes.
func (n *testNode) zeroFillSecondObject() {
	objects := n.readBucket("-shard-")
	key := slices.Sorted(maps.Keys(objects))[1]
	require.NoError(n.t, n.bucket.Put(key, make([]byte, len(objects[key]))))
}

// runWithSnapshots saves a snapshot on each of nodes after each maintenance interval, and returns the number of them that have evicted entries.
func (v *virtualCluster) runWithSnapshots(duration time.Duration, nodes []*testNode) (evictedCount int) {
	checkpoint := v.cluster.ledger.GetCheckpoint()
	for range duration / maintenanceInterval {
		v.advanceFor(maintenanceInterval)
		for _, n := range nodes {
			require.NoError(n.t, n.store.SaveSnapshot(checkpoint.GetHeight(), checkpoint.GetLogSize(), [][]byte{{1}}))
		}
	}
	return len(slices.DeleteFunc(slices.Clone(nodes), func(n *testNode) bool { return n.store.GetWindowUsage().FirstIndex == 0 }))
}

// V5-430.
func TestUnreportedLossOfASegmentPreventsItsEviction(t *testing.T) {
	t.Parallel()
	v, refusesWrites := newEvictionCluster(t), true
	nodes, originals := v.cluster.nodes, v.cluster.readShardObjects()
	for index, n := range nodes {
		n.deleteSecondObject()
		v.services[index].env.Bucket = writeRefusingBucket{n.bucket, &refusesWrites}
		n.overflowWindow()
	}
	if evictedCount := v.runWithSnapshots(30*time.Second, nodes); evictedCount != 0 || !nodes[0].store.GetWindowUsage().IsFull {
		t.Fatalf("%d validators have evicted a segment without objects, and the usage is %+v; expected 0 and a full window", evictedCount, nodes[0].store.GetWindowUsage())
	}
	refusesWrites = false
	if evictedCount := v.runWithSnapshots(time.Minute, nodes); evictedCount != len(nodes) {
		t.Errorf("%d validators have evicted after the rebuild, expected %d", evictedCount, len(nodes))
	}
	v.checkRebuilt(originals)
}

// V5-430: the peers' windows have room, so they have no reason of their own to read the object.
func TestValidatorWithoutItsObjectDoesNotEvictOnOutdatedReports(t *testing.T) {
	t.Parallel()
	v, refusesWrites := newEvictionCluster(t), true
	nodes := v.cluster.nodes
	for index, n := range nodes {
		n.deleteSecondObject()
		v.services[index].env.Bucket = writeRefusingBucket{n.bucket, &refusesWrites}
	}
	v.services[0].env.Bucket = writeRefusingBucket{nodes[0].bucket, new(true)}
	nodes[0].overflowWindow()
	if v.runWithSnapshots(30*time.Second, nodes[:1]) != 0 {
		t.Fatal("validator 0 has evicted a segment without objects")
	}
	refusesWrites = false
	if v.runWithSnapshots(time.Minute, nodes[:1]) != 1 {
		t.Errorf("the status is {%v}, expected that the peers rebuild their objects and that validator 0 evicts", v.services[0].GetStatus())
	}
}

// V5-432. With one full window, the peers have no reason of their own to read the object.
func TestPeersDoNotConfirmObjectsWithCorruptTrailers(t *testing.T) {
	t.Parallel()
	for name, fullCount := range map[string]int{"one full window": 1, "four full windows": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, refusesWrites := newEvictionCluster(t), true
			fullNodes, originals := v.cluster.nodes[:fullCount], v.cluster.readShardObjects()
			for index, n := range v.cluster.nodes {
				n.zeroFillSecondObject()
				v.services[index].env.Bucket = writeRefusingBucket{n.bucket, &refusesWrites}
			}
			for _, n := range fullNodes {
				n.overflowWindow()
			}
			if evictedCount := v.runWithSnapshots(30*time.Second, fullNodes); evictedCount != 0 {
				t.Fatalf("%d validators have evicted a segment whose objects are all corrupt, expected 0", evictedCount)
			}
			refusesWrites = false
			if evictedCount := v.runWithSnapshots(time.Minute, fullNodes); evictedCount != fullCount {
				t.Errorf("%d validators have evicted after the rebuild, expected %d", evictedCount, fullCount)
			}
			v.checkRebuilt(originals)
		})
	}
}

// V5-432: the trailer is correct, and only the scrub finds the corrupt row.
func TestPeerDoesNotConfirmAnObjectThatItsScrubHasRejected(t *testing.T) {
	t.Parallel()
	v := newEvictionCluster(t)
	service := v.services[1]
	corrupt := service.env.GetCatalog()[0]
	requestConfirmation := func(number uint64) (isConfirmed bool) {
		service.server.ServeRead(0, &pb.SegmentReadRequest{Number: number, ConfirmsObject: true}, func(response *pb.SegmentReadResponse) {
			isConfirmed = response.GetIsConfirmed()
		})
		v.advanceFor(time.Second)
		return isConfirmed
	}
	v.damageObjects(1, true, corrupt)
	service.repairer.Reconciler.Scrub.DueAt = 0
	v.advanceFor(30 * time.Second)
	sealedCount := service.env.GetCatalog().GetSealedCount()
	for number := range sealedCount + 1 {
		if isConfirmed, expected := requestConfirmation(number), number != corrupt.GetNumber() && number < sealedCount; isConfirmed != expected {
			t.Errorf("is_confirmed of segment %d is %t, expected %t", number, isConfirmed, expected)
		}
	}
}

func TestEvictionCheckIsPromptWithAToleratedFault(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*virtualCluster){
		"no fault": func(*virtualCluster) {},
		"lost object": func(v *virtualCluster) {
			v.cluster.nodes[0].deleteSecondObject()
			v.services[0].env.Bucket = writeRefusingBucket{v.services[0].env.Bucket, new(true)}
		},
		"corrupt object": func(v *virtualCluster) {
			v.cluster.nodes[0].zeroFillSecondObject()
			v.services[0].env.Bucket = writeRefusingBucket{v.services[0].env.Bucket, new(true)}
		},
		"unreadable object store": func(v *virtualCluster) { v.damageObjects(0, false, v.services[0].env.GetCatalog()...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newEvictionCluster(t)
			injectFault(v)
			for _, n := range v.cluster.nodes {
				n.overflowWindow()
			}
			if evictedCount := v.runWithSnapshots(2*maintenanceInterval, v.cluster.nodes); evictedCount != len(v.services) {
				t.Errorf("%d validators have evicted, expected %d", evictedCount, len(v.services))
			}
		})
	}
}

func TestEvictionCheckIsRepeatedWhileNoSnapshotIsSaved(t *testing.T) {
	t.Parallel()
	v := newEvictionCluster(t)
	for _, n := range v.cluster.nodes {
		n.overflowWindow()
	}
	v.advanceFor(time.Second)
	for index, n := range v.cluster.nodes {
		n.deleteSecondObject()
		v.services[index].env.Bucket = writeRefusingBucket{n.bucket, new(true)}
	}
	v.advanceFor(6 * time.Second)
	if evictedCount := v.runWithSnapshots(time.Second, v.cluster.nodes); evictedCount != 0 {
		t.Errorf("%d validators have evicted after a check from before the loss, expected 0", evictedCount)
	}
}

// checkUsageUnderWrites returns an error if validator 0 exceeds 9/8 of its hot window, whose partitions have about ten segments each.
// It stores 1/32 of the window per maintenance interval even if that is full, as it does while its peers admit proposals.
func checkUsageUnderWrites(t *testing.T, bucketLatency time.Duration) error {
	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: 5, evidenceBytes: 300, hasRationales: true},
		runningCount:  4, segmentBytes: 4 << 10, snapshotInterval: 1, hotBytes: smallHotBytes,
	})
	c.appendBlocks(76, 10)
	v, store := newVirtualCluster(c), c.nodes[0].store
	v.advanceFor(30 * time.Second)
	v.bucketLatency = bucketLatency
	var peakBytes uint64
	for writeIndex := range byte(24) {
		root := signing.Digest{writeIndex}
		store.AppendShard(&pb.Shard{ShardRoot: root[:], Data: make([]byte, smallHotBytes/32)})
		peakBytes = max(peakBytes, store.GetWindowUsage().UsedBytes)
		v.runWithSnapshots(maintenanceInterval, c.nodes[:1])
	}
	v.runWithSnapshots(5*time.Second, c.nodes[:1])
	if usage := store.GetWindowUsage(); usage.UsedBytes > smallHotBytes {
		t.Fatalf("the usage is %+v after the writes, expected UsedBytes within the hot window", usage)
	}
	if peakBytes > smallHotBytes*9/8 {
		return fmt.Errorf("the peak of UsedBytes is %d, expected at most 9/8 of the hot window of %d bytes", peakBytes, smallHotBytes)
	}
	return nil
}

// V5-434. The time for one read suffices, so the slow case passes if the check reads all its trailers at once.
func TestSlowObjectStoresKeepTheUsageWithinTheHotWindow(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkUsageUnderWrites(t, 0))
	knownbug.ExpectFailure(t, "V5-434", checkUsageUnderWrites(t, time.Second), "expected at most 9/8 of the hot window")
}
