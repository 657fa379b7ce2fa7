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

// A validator with a new disk starts at segment 0, whose record is only in the header of a later one.
func TestSealerPassesSealedSegmentsWhoseHeadersAreLost(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 400))
	v.eraseHistory(0, 1, 2, 3)
	v.restartServices(discardProgress)
	service := v.services[0]
	v.advanceFor(15 * time.Minute)
	if sealedCount := service.env.GetCatalog().GetSealedCount(); service.sealer.NextNumber != sealedCount || service.IsComplete() {
		t.Errorf("the sealer is at segment %d and IsComplete is %t, expected segment %d and false", service.sealer.NextNumber, service.IsComplete(), sealedCount)
	}
}
