package execution

import (
	"maps"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxDecodedBlocks bounds the unfinalized blocks that are kept in decoded form.
const maxDecodedBlocks = 16

type storedBlock struct {
	id    signing.Digest
	block *pb.Block
}

// ProposedBlock is the decoded payload of a block that is not yet finalized.
type ProposedBlock struct {
	ID     signing.Digest
	Height uint64
	Batch  *ledger.Batch
}

// AddProposed queues a stored block for DecodeProposed.
func (e *Executor) AddProposed(id signing.Digest, block *pb.Block) {
	e.undecoded = append(e.undecoded, storedBlock{id: id, block: block})
}

// DropUndecoded empties the queue of AddProposed. It is called when those blocks may be orphaned.
func (e *Executor) DropUndecoded() { e.undecoded = nil }

// DecodeProposed decodes the queued blocks ahead of their execution, up to maxDecodedBlocks, and returns them.
func (e *Executor) DecodeProposed() (blocks []ProposedBlock) {
	for _, stored := range e.undecoded {
		height := stored.block.GetHeader().GetHeight()
		if len(e.decoded) >= maxDecodedBlocks {
			e.contentHeight = max(e.contentHeight, height)
			continue
		}
		decoded := ProposedBlock{ID: stored.id, Height: height, Batch: ledger.DecodeBatch(stored.block.GetPayload())}
		e.decoded[stored.id], blocks = decoded, append(blocks, decoded)
		if slices.ContainsFunc(decoded.Batch.Ballots, func(included ledger.BatchBallot) bool { return ballot.HasContent(included.Ballot) }) {
			e.contentHeight = max(e.contentHeight, height)
		}
	}
	e.undecoded = nil
	return blocks
}

// GetContentHeight returns the height of the highest proposed block that has more than heartbeats.
func (e *Executor) GetContentHeight() uint64 { return e.contentHeight }

// PrefetchBlocks starts decoding unverified blocks that a lagging or restarted replica is about to execute.
func (e *Executor) PrefetchBlocks(blocks []*pb.Block) { e.prefetcher.addBlocks(blocks) }

// DropPrefetched frees the prefetched blocks that were never executed.
func (e *Executor) DropPrefetched() { e.prefetcher.queue = nil }

func (e *Executor) dropProposed(finalizedHeight uint64) {
	maps.DeleteFunc(e.decoded, func(_ signing.Digest, other ProposedBlock) bool { return other.Height <= finalizedHeight })
	e.undecoded = slices.DeleteFunc(e.undecoded, func(other storedBlock) bool { return other.block.GetHeader().GetHeight() <= finalizedHeight })
}
