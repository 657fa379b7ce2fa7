package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The harness compares h.ledger with a ledger that it restores from each snapshot.
func TestUpgradeDuringAnOutageGivesEqualSnapshots(t *testing.T) {
	for name, version := range map[string]uint32{"upgrade": version2, "control": version6} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 4 }))
			h.blockVersion = version
			id := h.startVoting("key", "network")
			h.reportUnusable(lastLineage)
			for range 8 {
				h.executeBlock(10)
			}
			h.blockVersion = version6
			h.queueVote(newSpan(0, 2), id, newEndorsement(""))
			for range 8 {
				h.executeBlock(10)
			}
		})
	}
}
