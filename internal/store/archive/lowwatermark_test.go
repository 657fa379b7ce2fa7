package archive

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const smallHotBytes = 1 << 20

// newSmallWindowCluster returns a cluster whose hot window holds about 100 blocks.
func newSmallWindowCluster(t testing.TB) *cluster {
	return newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: 5, evidenceBytes: 300, hasRationales: true},
		runningCount:  4, segmentBytes: 24 << 10, snapshotInterval: 1, hotBytes: smallHotBytes,
	})
}

// overflowWindow fills the hot window, and saves the snapshots that delete what the store may evict.
func (n *testNode) overflowWindow() {
	n.store.AppendShard(&pb.Shard{ShardRoot: make([]byte, len(signing.Digest{})), Data: make([]byte, smallHotBytes)})
	for checkpoint, count := n.ledger.GetCheckpoint(), 0; count < 4; count++ {
		require.NoError(n.t, n.store.SaveSnapshot(checkpoint.GetHeight(), checkpoint.GetLogSize(), [][]byte{{1}}))
	}
}

func TestRestartedValidatorEvictsOnlyAfterItsPeersHaveReported(t *testing.T) {
	t.Parallel()
	c := newSmallWindowCluster(t)
	c.appendBlocks(60, 10)
	n := c.nodes[0]
	c.waitUntil("the validators have reported", func() bool {
		return callOnLoop(n, func() bool { return n.service.lowWatermark.isColdTierReadable })
	})
	n.store.SetLowWatermark(format.Catalog(c.ledger.GetCatalog()).GetEnd(), storage.Position{})
	v := newVirtualCluster(c)
	if n.overflowWindow(); n.store.GetWindowUsage().FirstIndex != 0 {
		t.Fatalf("the usage is %+v before any report, expected FirstIndex 0", n.store.GetWindowUsage())
	}
	v.advanceFor(10 * time.Second)
	if n.overflowWindow(); n.store.GetWindowUsage().FirstIndex == 0 {
		t.Fatalf("the usage is %+v after the reports, expected an eviction", n.store.GetWindowUsage())
	}
}

func TestOnlyUnreadableSegmentsOfTheHotWindowSuspendEviction(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 300))
	w := v.services[0].lowWatermark
	segment := require.Value(readInVirtualTime(v, 0, func(r *read.Reader) (*pb.Segment, error) { return r.FindSegmentByNumber(10) }))
	for unreadableNumber, expected := range map[uint64]bool{9: true, 10: false} {
		w.areReadable = func(segments format.NumberRange) bool { return !segments.Contains(unreadableNumber) }
		w.areReadableFrom(segment.GetFirstIndex() + 1)
		if v.runFor(2 * environment.RetryDelay); w.areReadableFrom(segment.GetFirstIndex()+1) != expected {
			t.Errorf("areReadableFrom is %t within segment 10 if segment %d is unreadable", !expected, unreadableNumber)
		}
	}
}
