package replica

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// replayBatchBlocks bounds the stored blocks that a start holds in memory, to 128 MiB of payloads.
const replayBatchBlocks = 32

// replayBlocks restores consensus from the blocks above the snapshot, and executes those that are final.
// If the replay ends before a checkpoint that the store shows, the log from the peers must reach that checkpoint.
func (r *Replica) replayBlocks(recovered *storage.Recovered) {
	r.core.TrustCheckpoints(recovered.Checkpoint)
	r.core.TrustCheckpoints(recovered.Safety.GetTrustedCheckpoints()...)
	r.core.Restore(nil, recovered.Safety)
	stored := recovered.Safety.GetCertificates().GetHighestCertificate()
	for blockIDs := range slices.Chunk(recovered.BlockIDs, replayBatchBlocks) {
		var blocks []*pb.Block
		for _, id := range blockIDs {
			if block, err := r.config.Store.GetRecoveredBlock(id); err == nil {
				blocks = append(blocks, block)
				stored = selectLargerCertificate(stored, block.GetParentCertificate())
			} else {
				r.config.Logger.Error("a stored block is unreadable and must be fetched from peers", "error", err)
			}
		}
		r.executor.PrefetchBlocks(blocks)
		r.core.Restore(blocks, recovered.Safety)
		r.applyEffects()
	}
	// A stored certificate that the replay has passed is either confirmed, or has come from a peer with another history.
	r.replayedLogSize, r.archiver.replayedHeight = r.finalized.GetCheckpoint().GetLogSize(), r.finalized.GetHeight()
	if checkpoint := stored.GetHeader().GetCheckpoint(); checkpoint.GetLogSize() > r.replayedLogSize && len(recovered.Safety.GetTrustedCheckpoints()) == 0 {
		r.core.TrustCheckpoints(checkpoint)
		r.holdCertificate(stored)
	}
	r.holdState(recovered.Safety)
}
