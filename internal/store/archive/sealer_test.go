package archive

import (
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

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
		if !maps.Equal(n.readBucket("shard"), original) {
			t.Errorf("with snapshot_interval_blocks %d the objects differ from the sealed ones", interval)
		}
	}
}
