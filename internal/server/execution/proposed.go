package execution

import (
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A proposed block is decoded, verified and prepared in jobs, while the replica waits for the disk and for the block's
// certificate. The loop is left with the changes to the ledger. If it needs a result first, it computes that itself.

// maxDecodedBlocks bounds the unfinalized blocks that are kept in decoded form.
const maxDecodedBlocks = 16

// ProposedBlock is the decoded payload of a block that is not yet finalized.
type ProposedBlock struct {
	ID     signing.Digest
	Height uint64
	Batch  *ledger.Batch
}

type storedBlock struct {
	id     signing.Digest
	header *pb.BlockHeader
	height uint64
	// getBatch decodes the payload. Whichever of the jobs and the loop calls it first does the work.
	getBatch               func() *ledger.Batch
	isDecoding, isPrepared bool
}

// AddProposed queues a stored block for DecodeProposed. A leader's lookahead starts on it at once, beside the
// execution of its parent on the loop.
func (e *Executor) AddProposed(id signing.Digest, block *pb.Block) {
	stored := &storedBlock{id: id, header: block.GetHeader(), height: block.GetHeader().GetHeight()}
	stored.getBatch = sync.OnceValue(func() *ledger.Batch {
		batch := ledger.DecodeBatchAt(block.GetHeader().GetVersion(), block.GetPayload())
		batch.VerifiedCertificate = block.GetParentCertificate() // Consensus has verified it.
		return batch
	})
	e.proposed = append(e.proposed, stored)
	e.lookahead.addBlock(stored, len(block.GetPayload()))
	e.executeQueued()
}

// DropUndecoded empties the queue of AddProposed. It is called when those blocks may be orphaned.
func (e *Executor) DropUndecoded() {
	e.proposed = slices.DeleteFunc(e.proposed, func(stored *storedBlock) bool { return !stored.isDecoding })
}

// DecodeProposed decodes the queued blocks, up to maxDecodedBlocks, and passes each to handle unless it is finalized by then.
func (e *Executor) DecodeProposed(handle func(ProposedBlock)) {
	for index, stored := range e.proposed {
		if index >= maxDecodedBlocks {
			e.contentHeight = max(e.contentHeight, stored.height)
		} else if !stored.isDecoding {
			e.startDecoding(stored, handle)
		}
	}
	e.DropUndecoded()
}

func (e *Executor) startDecoding(stored *storedBlock, handle func(ProposedBlock)) {
	stored.isDecoding = true
	e.decodingCount++
	e.environment.Scheduler.RunJob(runloop.PoolOrdering, func() { stored.getBatch() }, func() {
		if stored.height > e.finalized.GetHeight() {
			e.recordContent(stored.height, stored.getBatch())
			handle(ProposedBlock{ID: stored.id, Height: stored.height, Batch: stored.getBatch()})
		}
		if e.decodingCount--; e.decodingCount == 0 {
			callbacks := e.afterDecoding
			e.afterDecoding = nil
			for _, callback := range callbacks {
				callback()
			}
		}
	})
}

// RunAfterDecoding runs the callbacks in the order of the calls, once DecodeProposed has no block in progress.
func (e *Executor) RunAfterDecoding(callback func()) {
	if e.decodingCount == 0 {
		callback()
	} else {
		e.afterDecoding = append(e.afterDecoding, callback)
	}
}

// PrepareProposed starts ledger.Ledger.Prepare, once, for the latest decoded block at the ledger's next height.
func (e *Executor) PrepareProposed() {
	state, log := e.speculative.Ledger, e.finalized.GetGovernance().Log
	for _, stored := range slices.Backward(e.proposed) {
		if !stored.isDecoding || stored.height != state.GetCheckpoint().GetHeight()+1 {
			continue
		}
		if !stored.isPrepared {
			stored.isPrepared = true
			e.environment.Scheduler.RunJob(runloop.PoolOrdering, func() {
				stored.getBatch().VerifySignatures(log)
				state.Prepare(stored.height, stored.getBatch())
			}, func() {})
		}
		return
	}
}

// takeBatch returns the decoded payload of the next block to execute.
func (e *Executor) takeBatch(id signing.Digest, block *pb.Block) *ledger.Batch {
	for _, stored := range e.proposed[:min(len(e.proposed), maxDecodedBlocks)] {
		if stored.id == id && stored.isDecoding {
			e.recordContent(stored.height, stored.getBatch())
			return stored.getBatch()
		}
	}
	return e.prefetcher.takeBatch(block)
}

func (e *Executor) recordContent(height uint64, batch *ledger.Batch) {
	for index := range batch.Ballots { // A copy of the element would race with VerifySignatures, which sets IsValid.
		if ballot.HasContent(batch.Ballots[index].Ballot) {
			e.contentHeight = max(e.contentHeight, height)
			return
		}
	}
}

// GetContentHeight returns the height of the highest proposed block that has more than heartbeats.
func (e *Executor) GetContentHeight() uint64 { return e.contentHeight }

// PrefetchBlocks starts decoding unverified blocks that a lagging replica is about to execute.
func (e *Executor) PrefetchBlocks(blocks []*pb.Block) { e.prefetcher.addBlocks(blocks, heightRange{}) }

// PrefetchStoredBlocks is PrefetchBlocks for a restart. stored has the earlier run's result of GetVerifiedHeights,
// whose ballots are not verified a second time. Another block at such a height is an orphan, and is rolled back.
func (e *Executor) PrefetchStoredBlocks(blocks []*pb.Block, stored *pb.SafetyState) {
	e.prefetcher.addBlocks(blocks, heightRange{stored.GetFirstVerifiedHeight(), stored.GetEndVerifiedHeight()})
}

// DropPrefetched frees the prefetched blocks that were never executed.
func (e *Executor) DropPrefetched() { e.prefetcher.queue = nil }

func (e *Executor) dropProposed(finalizedHeight uint64) {
	e.proposed = slices.DeleteFunc(e.proposed, func(stored *storedBlock) bool { return stored.height <= finalizedHeight })
}
