package archive

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
	"github.com/pilgrim-cloud/declog/internal/store/archive/seal"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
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
	originals, key := v.cluster.readShardObjects(), seal.HashChildren(v.cluster.ledger.GetCatalog()[0])
	for _, n := range v.cluster.nodes {
		n.eraseBucket()
		n.store.AppendShard(&pb.Shard{ShardRoot: key[:]})
	}
	v.advanceFor(time.Minute)
	require.NoError(t, v.checkEvidence(0, 0))
	v.checkRebuilt(originals)
}

// The objects of the first children are intact, but only the lost header of their parent lists them.
func TestChildrenAreRecoveredFromArchivedBlocks(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]workloadShape{"correct clocks": {}, "corrected jump": {jumpHeight: 60, correctionHeight: 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape.validatorCount, shape.attemptsPerBlock, shape.evidenceBytes = 4, 5, 300
			c := newCluster(t, clusterOptions{workloadShape: shape, runningCount: 4, segmentBytes: 24 << 10, snapshotInterval: 1})
			c.appendBlocks(300, 10)
			v, parent := newVirtualCluster(c), c.ledger.GetCatalog()[0]
			service := v.services[0]
			expected := &pb.SegmentHeader{Children: seal.LoadHeaderInputs(service.env, parent).GetChildren()}
			for _, other := range v.services {
				require.NoError(t, other.env.Bucket.Delete(other.env.FormatOwnKey(parent)))
			}
			service.env.Store = copyBlocks(c.nodes[0], parent.GetFirstHeight())
			recoveryErr := errors.New("the recovery has not finished")
			isExpected := func(children []*pb.Segment) bool { return proto.Equal(&pb.SegmentHeader{Children: children}, expected) }
			repair.RecoverChildren(service.repairer.Units.Readers, parent, isExpected, func(_ []*pb.Segment, err error) { recoveryErr = err })
			v.runFor(time.Minute)
			require.NoError(t, recoveryErr)

			// The replay can miss the time at which a correction stopped. No other candidate may replace the sealed one.
			expected.Children[0].SealedAtMs++
			repair.RecoverChildren(service.repairer.Units.Readers, parent, isExpected, func(_ []*pb.Segment, err error) { recoveryErr = err })
			v.runFor(time.Minute)
			require.ErrorContains(t, recoveryErr, "no replay of the blocks from height")
		})
	}
}

func TestSecondReplayBeginsWithTheSegmentBeforeTheChildren(t *testing.T) {
	t.Parallel()
	shape := workloadShape{validatorCount: 4, attemptsPerBlock: 5, evidenceBytes: 300}
	c := newCluster(t, clusterOptions{workloadShape: shape, runningCount: 4, segmentBytes: 24 << 10, snapshotInterval: 1})
	c.appendBlocks(600, 10)
	v, parent := newVirtualCluster(c), c.ledger.GetCatalog()[1]
	expected, matchCount := &pb.SegmentHeader{Children: seal.LoadHeaderInputs(v.services[0].env, parent).GetChildren()}, 0
	if len(expected.GetChildren()) == 0 {
		t.Fatalf("segment %d has no children", parent.GetNumber())
	}
	recoveryErr := errors.New("the recovery has not finished")
	repair.RecoverChildren(v.services[0].repairer.Units.Readers, parent, func(children []*pb.Segment) bool {
		if proto.Equal(&pb.SegmentHeader{Children: children}, expected) {
			matchCount++
		}
		return matchCount == 2
	}, func(_ []*pb.Segment, err error) { recoveryErr = err })
	v.runFor(time.Minute)
	require.NoError(t, recoveryErr)
}

// copyBlocks returns a store that has only the node's blocks from firstHeight on.
func copyBlocks(n *testNode, firstHeight uint64) *storage.Store {
	store, _, err := storage.Open(storage.Options{FS: n.files, Directory: n.getPath("copy"), LogID: n.fixture.Log.ID, OpenIndex: storage.OpenMemoryIndex})
	require.NoError(n.t, err)
	require.Cleanup(n.t, func() { require.NoError(n.t, store.Close()) })
	store.SkipTo(firstHeight-1, 0, nil)
	for height := firstHeight; height <= n.ledger.GetCheckpoint().GetHeight(); height++ {
		block := require.Value(n.store.GetBlock(height))
		blockID := signing.HashBlockHeader(block.GetHeader())
		store.AppendBlock(blockID, block)
		store.Finalize(height, blockID, 0, nil)
	}
	require.NoError(n.t, store.Sync())
	return store
}

func TestChildrenThatAnEarlierReleaseOmittedAreStoredAfterAStart(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 300))
	originals, key := v.cluster.readShardObjects(), seal.HashChildren(v.cluster.ledger.GetCatalog()[0])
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
	require.ErrorIs(t, v.checkEvidence(1, 0), read.ErrUnavailable)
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

// measureRebuild erases the object stores of four of five validators, so that t objects of each segment remain.
// It returns the time until validators 1 to 3 have rebuilt theirs. isPeerStopped stops validator 4 first.
func measureRebuild(t *testing.T, isPeerStopped bool) time.Duration {
	v := newDispersedCluster(t, 5)
	originals := v.cluster.readShardObjects()[1:4]
	if isPeerStopped {
		v.silentPeers.Add(4)
		v.services = v.services[:4]
		for _, service := range v.services {
			service.HandleDisconnect(4)
		}
	}
	for _, n := range v.cluster.nodes[1:] {
		n.eraseBucket()
	}
	erasedAt := v.now
	for !slices.EqualFunc(v.cluster.readShardObjects()[1:4], originals, maps.Equal) {
		if v.advanceFor(time.Second); v.now > erasedAt+10*time.Minute {
			t.Fatalf("the objects are not rebuilt after %v with isPeerStopped = %t", v.now-erasedAt, isPeerStopped)
		}
	}
	return v.now - erasedAt
}

// V5-435.
func TestStoppedValidatorDelaysARebuildByAtMostOneTimeout(t *testing.T) {
	t.Parallel()
	var violation error
	if baseline, actual := measureRebuild(t, false), measureRebuild(t, true); actual > baseline+read.FetchTimeout {
		violation = fmt.Errorf("the rebuild takes %v with a stopped validator and %v without, expected a delay of at most %v", actual, baseline, read.FetchTimeout)
	}
	knownbug.ExpectFailure(t, "V5-435", violation, "with a stopped validator")
}
