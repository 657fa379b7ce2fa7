//go:build integration

package archive

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/objectstoretest"
)

func TestS3(t *testing.T) {
	openPrefix := objectstoretest.StartSeaweedFS(t)
	objectstoretest.CheckBucket(t, openPrefix("contract"))

	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 7, attemptsPerBlock: 40, evidenceBytes: 12_500}, runningCount: 7, segmentBytes: 4 << 20, snapshotInterval: 16,
	})
	for _, n := range c.nodes {
		n.bucket.Bucket = openPrefix(fmt.Sprint("validator-", n.index))
	}
	c.appendBlocks(120, 30)
	lost := c.nodes[:2]
	for _, n := range lost {
		n.stop()
		n.bucket.Bucket = openPrefix(fmt.Sprint("replacement-", n.index))
		n.eraseDisk()
	}
	c.waitUntilRestored(lost)
	// Only the restored objects and one original remain.
	for _, n := range c.nodes[2:6] {
		n.stop()
	}
	endIndex := c.getSealedCheckpoint().GetLogSize()
	t.Logf("receipt: %s", measureLatency(t, endIndex, lost[0].checkSealedReceipt))
	t.Logf("evidence: %s", measureLatency(t, endIndex, lost[0].checkEvidence))
}
