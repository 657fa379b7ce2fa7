package archive

import (
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func (c *cluster) readShardObjects() (objects []map[string]string) {
	for _, n := range c.nodes {
		objects = append(objects, n.readBucket("shard"))
	}
	return objects
}

func (v *virtualCluster) checkRebuilt(originals []map[string]string) {
	v.cluster.t.Helper()
	v.checkRedundancy("after the rebuild", 2)
	for index, rebuilt := range v.cluster.readShardObjects() {
		if !maps.Equal(rebuilt, originals[index]) {
			v.cluster.t.Errorf("the %d objects of validator %d differ from its %d original ones", len(rebuilt), index, len(originals[index]))
		}
	}
}

// TestObjectsThatAllStoresLostAreRebuiltFromTheDisks includes a segment whose header has the records of 31 others.
func TestObjectsThatAllStoresLostAreRebuiltFromTheDisks(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 300))
	originals := v.cluster.readShardObjects()
	for _, n := range v.cluster.nodes {
		n.eraseBucket()
	}
	v.advanceFor(time.Minute)
	v.checkRebuilt(originals)
}

// Releases before protocol version 3 did not store the children of a segment.
func TestObjectsAreRebuiltWithoutTheStoredChildren(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 300))
	key := hashChildren(v.cluster.ledger.GetCatalog()[0])
	for _, n := range v.cluster.nodes {
		n.eraseBucket()
		n.store.AppendShard(&pb.Shard{ShardRoot: key[:]})
	}
	v.advanceFor(time.Minute)
	knownbug.ExpectFailure(t, "N17", v.checkEvidence(0, 0))
}

func TestChildrenThatAnEarlierReleaseOmittedAreStoredAfterAStart(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 300))
	originals, key := v.cluster.readShardObjects(), hashChildren(v.cluster.ledger.GetCatalog()[0])
	for _, n := range v.cluster.nodes {
		n.store.AppendShard(&pb.Shard{ShardRoot: key[:]})
	}
	v.advanceFor(time.Second)
	for _, n := range v.cluster.nodes {
		n.eraseBucket()
	}
	v.restartServices((*Service).GetProgress)
	v.advanceFor(time.Minute)
	v.checkRebuilt(originals)
}

// restoreOldCopies leaves all validators but the first without objects, entries and blocks. They keep the shards from firstIndex on.
func (c *cluster) restoreOldCopies(firstIndex uint64) *virtualCluster {
	state := c.nodes[0].state.Load()
	for _, n := range c.nodes[1:] {
		n.state.Store(nil)
	}
	c.destroyNodes(c.nodes[1:])
	v := newVirtualCluster(c)
	for _, n := range c.nodes[1:] {
		n.state.Store(state)
		for index := firstIndex; index < c.getSealedSize(); index++ {
			_, shard := c.generator.coder.EncodeShard(c.makeEvidence(index), n.index)
			n.store.AppendShard(shard)
		}
	}
	v.restartServices(discardProgress)
	return v
}

func TestObjectsAreRebuiltFromTheOnlyCurrentDisk(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 4, 300)
	originals := c.readShardObjects()
	v := c.restoreOldCopies(0)
	v.advanceFor(time.Minute)
	v.checkRebuilt(originals)
}

func checkLostEvidence(t *testing.T, service *Service, expected *pb.IndexRange) {
	t.Helper()
	if actual := service.GetStatus().GetLostEvidence(); !proto.Equal(actual, expected) {
		t.Errorf("validator %d reports lost_evidence {%v}, expected {%v}", service.env.Self, actual, expected)
	}
}

func TestSealedSegmentWithALostBundleIsRebuilt(t *testing.T) {
	t.Parallel()
	v := newSealedCluster(t, 4, 40).restoreOldCopies(1)
	v.advanceFor(time.Minute)
	v.checkRedundancy("after the rebuild", 2)
	originals := v.cluster.readShardObjects()
	v.cluster.nodes[1].eraseBucket()
	v.advanceFor(time.Minute)
	v.checkRebuilt(originals)
	require.ErrorIs(t, v.checkEvidence(1, 0), ErrUnavailable)
	require.NoError(t, v.checkEvidence(1, 1))
	v.restartServices((*Service).GetProgress)
	checkLostEvidence(t, v.services[1], &pb.IndexRange{End: 1})
}

func TestSealingPassesABundleOnlyOnceItsLossIsConfirmed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: 5, evidenceBytes: 300}, runningCount: 4, segmentBytes: 24 << 10, snapshotInterval: 1,
		lacksShard: func(validator int, index uint64) bool { return index == 3 && validator != 0 },
	})
	c.appendBlocks(12, 100)
	v := newVirtualCluster(c)
	v.silentPeers.Add(3)
	if v.advanceFor(time.Minute); v.services[1].GetAcknowledgement() != nil {
		t.Fatal("validator 1 has given up a bundle of which the silent validator may have the second shard")
	}
	v.silentPeers = validatorset.Set{}
	v.advanceFor(time.Minute)
	for index, service := range v.services {
		if segment := service.GetAcknowledgement(); segment == nil || !proto.Equal(segment, v.services[0].GetAcknowledgement()) {
			t.Fatalf("validator %d acknowledges {%v}, expected the segment of validator 0", index, segment)
		}
	}
	checkLostEvidence(t, v.services[0], nil)
	checkLostEvidence(t, v.services[1], &pb.IndexRange{First: 3, End: 4})
}
