package sim

import (
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkSnapshotsRestore executes the finalized blocks of the first epoch on a ledger that is restored from each snapshot.
// It must give the certified checkpoints. The replicas themselves restore only the few snapshots that precede a fault.
func (c *checker) checkSnapshotsRestore() {
	restored, checkpoints := ledger.New(c.log), map[uint64]*pb.Checkpoint{}
	for _, id := range c.finalizedIDs {
		block := c.blocks[id]
		if block.GetHeader().GetEpoch() != c.log.GetEpoch() {
			return
		}
		certified := block.GetHeader().GetCheckpoint()
		if actual := checkpoints[certified.GetHeight()]; actual != nil && !proto.Equal(actual, certified) {
			c.failf("a restored ledger has the checkpoint {%v}, expected {%v}", actual, certified)
		}
		batch := ledger.DecodeBatch(block.GetPayload())
		batch.VerifySignatures(restored.GetGovernance().Log)
		if snapshot := restored.Execute(block.GetHeader(), batch).Snapshot; snapshot != nil {
			var err error
			restored, _, err = ledger.Restore(c.log, snapshot.Parts)
			requireNoError(err)
		}
		checkpoints[block.GetHeader().GetHeight()] = restored.GetCheckpoint()
	}
}
