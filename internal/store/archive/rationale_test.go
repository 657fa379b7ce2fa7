package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkRationales requires that validator 0 has archived the rationale of every sealed entry.
func (v *virtualCluster) checkRationales() {
	v.cluster.t.Helper()
	for index := range v.cluster.getSealedSize() {
		numbers := require.Value(readInVirtualTime(v, 0, func(r *Reader) ([]uint64, error) { return r.ListRationaleSegments(index) }))
		if text, err := v.services[0].FindRationale(numbers, sha256.Sum256(makeRationale(index))); !bytes.Equal(text, makeRationale(index)) {
			v.cluster.t.Fatalf("the rationale of entry %d is %q, error %v", index, text, err)
		}
	}
}

func TestRationalesAreArchivedIfTheSegmentCannotBeBuilt(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 60))
	v.cluster.nodes[0].eraseBucket()
	v.restartServices(discardProgress)
	v.services[0].env.RepairShard = func(_ *pb.Entry, done func(error)) { v.RunAfter(0, func() { done(errors.New("no repair")) }) }
	_, entries := v.cluster.getModel()
	for _, entry := range entries {
		v.cluster.nodes[0].store.AppendShard(&pb.Shard{ShardRoot: entry.GetDecision().GetEncoding().GetShardRoot(), Index: 1})
	}
	v.advanceFor(20 * time.Second)
	v.checkRationales()
}

func TestSealedSegmentIsBuiltWithItsOwnBoundsAfterAParameterChange(t *testing.T) {
	t.Parallel()
	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: 2, evidenceBytes: 300, hasRationales: true},
		runningCount:  4, segmentBytes: 1 << 20, snapshotInterval: 2,
	})
	c.appendBlocks(60, 20)
	v, n := newVirtualCluster(c), c.nodes[0]
	original := n.readBucket("shard")
	for _, interval := range []uint64{1, 4} {
		n.eraseBucket()
		log := *c.fixture.Log
		log.Parameters = proto.CloneOf(log.Parameters)
		log.Parameters.SnapshotIntervalBlocks, v.services[0].env.Log = interval, &log
		v.restartServices(discardProgress)
		v.advanceFor(20 * time.Second)
		if v.checkRationales(); !maps.Equal(n.readBucket("shard"), original) {
			t.Errorf("with snapshot_interval_blocks %d the objects differ from the sealed ones", interval)
		}
	}
}

func TestRationalesSurviveEvictionDuringAnOutageOfTheObjectStore(t *testing.T) {
	t.Parallel()
	c, refusesWrites := newSmallWindowCluster(t), true
	c.appendBlocks(60, 10)
	v, n := newVirtualCluster(c), c.nodes[0]
	n.eraseBucket()
	v.services[0].env.Bucket = writeRefusingBucket{n.bucket, &refusesWrites}
	v.restartServices(discardProgress)
	v.advanceFor(20 * time.Second)
	n.store.SetLowWatermark(storage.Position{Index: c.getSealedSize()}, storage.Position{})
	if n.overflowWindow(); n.store.GetWindowUsage().FirstIndex == 0 {
		t.Fatal("the full window has evicted nothing")
	}
	v.checkRationales()
	refusesWrites = false
	v.restartServices((*Service).GetProgress)
	if v.advanceFor(time.Minute); !v.services[0].IsComplete() {
		t.Fatal("IsComplete is false after the outage")
	}
	require.NoError(t, c.files.RemoveAll(n.getPath("data/rationales")))
	v.checkRationales()
}

func TestRationalesOfTheHotWindowAreUploadedAgainAfterTheLossOfTheObjectStore(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 60))
	v.advanceFor(10 * time.Second)
	v.cluster.nodes[0].eraseBucket()
	v.advanceFor(30 * time.Second)
	v.checkRationales()
}

// TestRationalesInBlocksThatASnapshotSkippedAreArchived has a validator that stopped after it sent its last ballots.
func TestRationalesInBlocksThatASnapshotSkippedAreArchived(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 4, 30)
	n, checkpoint := c.nodes[0], c.ledger.GetCheckpoint()
	first := require.Value(n.store.GetBlock(1))
	n.stop()
	n.eraseBucket()
	require.NoError(t, c.files.RemoveAll(n.getPath("data")))
	n.openStore()
	for index := range checkpoint.GetLogSize() {
		n.store.AppendRationale(sha256.Sum256(makeRationale(index)), makeRationale(index))
	}
	n.store.SkipTo(checkpoint.GetHeight(), checkpoint.GetLogSize(), c.ledger.GetFrontier())
	require.NoError(t, n.store.RepairBlocks([]*pb.Block{first}))
	n.startService(nil)
	v := newVirtualCluster(c)
	v.advanceFor(20 * time.Second)
	v.checkRationales()
}
