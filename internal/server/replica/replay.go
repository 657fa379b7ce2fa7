package replica

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// replayBatchBlocks bounds the stored blocks that a start holds in memory, to 128 MiB of payloads.
const replayBatchBlocks = 32

// replayBlocks restores consensus from the blocks above the snapshot, and executes those that are final.
func (r *Replica) replayBlocks(recovered *storage.Recovered) {
	r.core.Restore(nil, recovered.Safety)
	r.snapshots.RecordStoredCertificate(recovered.Safety.GetCertificates().GetHighestCertificate())
	for blockIDs := range slices.Chunk(recovered.BlockIDs, replayBatchBlocks) {
		var blocks []*pb.Block
		for _, id := range blockIDs {
			if block, err := r.config.Store.GetRecoveredBlock(id); err == nil {
				blocks = append(blocks, block)
				r.snapshots.RecordStoredBlock(block)
			} else {
				r.config.Logger.Error("a stored block is unreadable and must be fetched from peers", "error", err)
			}
		}
		r.executor.PrefetchBlocks(blocks)
		r.core.Restore(blocks, recovered.Safety)
		r.applyEffects()
	}
}
