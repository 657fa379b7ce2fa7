package replica

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// decodeProposed starts the work on stored blocks that does not need their certificates.
func (r *Replica) decodeProposed() {
	r.executor.DecodeProposed(func(block execution.ProposedBlock) {
		if r.IsParticipating() {
			r.panels.HandleProposed(block.Batch)
			r.prober.handleProposed(block.Batch)
			r.voter.HandleProposed(block)
			r.rationales.handleProposed(block)
			if !r.config.HasSingleCore { // Otherwise it would delay the vote, after which it starts.
				if r.leader == r.config.Self {
					r.executor.StartLookahead(r.snapshots.GetLatest(), r.handleLookahead)
				}
				r.executor.PrepareProposed()
			}
		}
	})
}

func (r *Replica) handleLookahead(id signing.Digest, checkpoint *pb.Checkpoint) {
	r.rounds.recordLookahead(id)
	r.core.HandleLookahead(id, checkpoint)
}

// executeBlock executes a certified block, and starts only work that does no harm if the block is orphaned.
func (r *Replica) executeBlock(id signing.Digest, block *pb.Block) *pb.Checkpoint {
	r.mempool.PrepareBlock(block.GetHeader())
	executed := r.executor.Speculate(id, block)
	r.mempool.HandleExecuted(block.GetHeader(), executed.Batch)
	r.hasExecutedLastBlock.Store(r.speculative.GetNextMembership() != nil)
	r.renewReadLease()
	if old := r.speculative.GetOldEntries(); r.oldEntries == nil || *r.oldEntries != old {
		r.oldEntries = new(old)
		r.ingress.SetOldEntries(old)
	}
	r.voter.AnswerRequests(executed.Result)
	return executed.Result.Checkpoint
}

// finalizeBlock applies the effects of the executed block to all parts.
func (r *Replica) finalizeBlock(id signing.Digest, block *pb.Block) {
	executed := r.executor.Finalize(id, block)
	result := executed.Result
	r.archiver.publishCatalog()
	r.archiver.settlePartitions(result, r.evidence.ListHeldShardRoots)
	r.mempool.HandleFinalized(block, executed)
	r.ingress.ChargeBlockSpace(executed.Batch, result)
	r.actions.HandleFinalized(result)
	r.claims.HandleFinalized(result)
	r.rationales.handleFinalized(result)
	r.voter.HandleFinalized(id, result)
	r.panels.HandleFinalized(result)
	r.ingress.HandleFinalized(executed.Batch, result)
	if r.config.ObserveEntries != nil && r.GetView() != nil {
		r.config.ObserveEntries(result.Entries)
	}
	if result.Snapshot != nil {
		// After a restart, peers need a certificate that names a stored snapshot.
		safety := r.core.GetSafetyState()
		if r.core.GetStatus().IsRecovered {
			r.storeState(safety)
		}
		r.snapshots.AddSnapshot(result.Snapshot, safety.GetCertificates().GetHighestCertificate().GetHeader().GetCheckpoint())
	}
}

// installLedger continues from a downloaded snapshot.
func (r *Replica) installLedger(restored *ledger.Ledger) {
	r.executor.ClearView()
	r.executor.SetCertificate(nil)
	r.executor.SetLedger(restored)
	r.ingress.FailAll(ingress.ErrCatchingUp)
	r.adoptLedger()
}

// finishRollback keeps the clients' requests, because they follow only finalized blocks, and a rollback skips none.
func (r *Replica) finishRollback(rebuilt *ledger.Ledger) {
	r.executor.SetLedger(rebuilt)
	r.adoptLedger()
}

// adoptLedger continues from a ledger that has executed only finalized blocks.
func (r *Replica) adoptLedger() {
	r.archiver.publishCatalog()
	r.voter.AdoptLedger()
	r.core.InstallSnapshot(r.environment.GetElapsed(), r.finalized.GetBase())
	r.Tick()
}
