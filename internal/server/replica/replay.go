package replica

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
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
		r.executor.PrefetchStoredBlocks(blocks, recovered.Safety)
		r.core.Restore(blocks, recovered.Safety)
		r.applyEffects()
		for _, block := range blocks {
			header := block.GetHeader()
			if detached := (detachedBlock{signing.HashBlockHeader(header), header}); header.GetEpoch() == r.config.Log.GetEpoch() && r.isDetached(detached) {
				r.detachedBlocks = append(r.detachedBlocks, detached)
			}
		}
	}
	// A stored certificate that the replay has passed is either confirmed, or has come from a peer with another history.
	r.replayedLogSize, r.archiver.replayedHeight = r.finalized.GetCheckpoint().GetLogSize(), r.finalized.GetHeight()
	if checkpoint := stored.GetHeader().GetCheckpoint(); checkpoint.GetLogSize() > r.replayedLogSize && len(recovered.Safety.GetTrustedCheckpoints()) == 0 {
		r.core.TrustCheckpoints(checkpoint)
		r.holdCertificate(stored)
	}
	r.holdState(recovered.Safety)
}

// storeState buffers state for the data directory, with what the next replay need not verify again.
func (r *Replica) storeState(state *pb.SafetyState) {
	state.FirstVerifiedHeight, state.EndVerifiedHeight = r.executor.GetVerifiedHeights()
	r.config.Store.AppendSafety(state)
}

// detachedBlock is a stored block whose parent the replay has lacked.
type detachedBlock struct {
	id     signing.Digest
	header *pb.BlockHeader
}

func (r *Replica) isDetached(block detachedBlock) bool {
	return block.header.GetHeight() > r.finalized.GetHeight() && !r.core.HasBlock(block.id)
}

// replayDetachedBlocks continues the replay above a hole that a peer has filled, because no peer may have those blocks.
func (r *Replica) replayDetachedBlocks() {
	replayedCount := 0
	r.detachedBlocks = slices.DeleteFunc(r.detachedBlocks, func(detached detachedBlock) bool {
		if !r.isDetached(detached) {
			return true
		}
		parentID, err := signing.DecodeDigest(detached.header.GetParentId())
		if err != nil || replayedCount == replayBatchBlocks || !r.core.HasBlock(parentID) {
			return false
		}
		replayedCount++
		if block, err := r.config.Store.GetRecoveredBlock(detached.id); err == nil {
			r.core.Restore([]*pb.Block{block}, nil)
			r.applyEffects()
		}
		return true
	})
}
