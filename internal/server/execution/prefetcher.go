package execution

import (
	"bytes"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// prefetcher decodes the blocks that a lagging or restarted replica is about to execute, and checks their signatures,
// in jobs. On the loop that would take as long as the execution itself.
type prefetcher struct {
	scheduler runloop.Scheduler
	finalized *FinalizedLedger
	// queue is in the expected order of execution. Its first maxDecodedBlocks elements have a job.
	queue []prefetchedBlock
}

type prefetchedBlock struct {
	height  uint64
	payload []byte
	// hasVerifiedBallots is that of ledger.Batch.
	hasVerifiedBallots bool
	// getBatch is nil until the job is started. Whichever of the job and the loop calls it first does the work.
	getBatch func() *ledger.Batch
}

// addBlocks replaces the queue unless blocks continue it.
func (p *prefetcher) addBlocks(blocks []*pb.Block, verified heightRange) {
	if len(p.queue) > 0 && len(blocks) > 0 && blocks[0].GetHeader().GetHeight() != p.queue[len(p.queue)-1].height+1 {
		p.queue = nil
	}
	for _, block := range blocks {
		height := block.GetHeader().GetHeight()
		p.queue = append(p.queue, prefetchedBlock{
			height: height, payload: block.GetPayload(), hasVerifiedBallots: verified.contains(height),
		})
	}
	p.startJobs()
}

func (p *prefetcher) startJobs() {
	for index := range min(len(p.queue), maxDecodedBlocks) {
		next := &p.queue[index]
		if next.getBatch != nil {
			continue
		}
		getBatch := newBatchGetter(next.payload, p.finalized.GetGovernance().Log, next.hasVerifiedBallots)
		next.getBatch = getBatch
		p.scheduler.RunJob(runloop.PoolOrdering, func() { getBatch() }, func() {})
	}
}

// newBatchGetter returns a function whose first caller decodes the payload and verifies its signatures.
func newBatchGetter(payload []byte, log *genesis.Log, hasVerifiedBallots bool) func() *ledger.Batch {
	return sync.OnceValue(func() *ledger.Batch {
		batch := ledger.DecodeBatchAt(log.Committee.GetVersion(), payload)
		batch.HasVerifiedBallots = hasVerifiedBallots
		batch.VerifySignatures(log)
		return batch
	})
}

// takeBatch returns the decoded payload of the next block to execute.
func (p *prefetcher) takeBatch(block *pb.Block) *ledger.Batch {
	defer p.startJobs()
	passedCount := 0
	for ; passedCount < len(p.queue) && p.queue[passedCount].height <= block.GetHeader().GetHeight(); passedCount++ {
		// An orphan's hasVerifiedBallots must not pass to a later block that repeats its payload.
		if passed := p.queue[passedCount]; passed.getBatch != nil && passed.height == block.GetHeader().GetHeight() &&
			bytes.Equal(passed.payload, block.GetPayload()) {
			p.queue = slices.Delete(p.queue, 0, passedCount+1)
			return passed.getBatch()
		}
	}
	p.queue = slices.Delete(p.queue, 0, passedCount)
	return ledger.DecodeBatchAt(block.GetHeader().GetVersion(), block.GetPayload())
}
