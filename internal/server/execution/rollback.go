package execution

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// rollbackRetryInterval is the time after which a rollback reads again a block that was unreadable.
const rollbackRetryInterval = time.Second

// heightRange is half-open.
type heightRange struct{ first, end uint64 }

func (r heightRange) contains(height uint64) bool { return r.first <= height && height < r.end }

// GetVerifiedHeights returns the half-open range of the latest finalized blocks whose ballots are all valid.
func (e *Executor) GetVerifiedHeights() (first, end uint64) { return e.verified.first, e.verified.end }

// recordVerified follows the finalization of the block at height.
func (e *Executor) recordVerified(height uint64, batch *ledger.Batch) {
	if !batch.AreBallotsValid() {
		e.verified.first = height + 1
	} else if height != e.verified.end {
		e.verified.first = height
	}
	e.verified.end = height + 1
}

// RollBack builds a new ledger outside the loop, so that the replica still takes part in changes of the term.
// A snapshot that is installed in the meantime makes the result obsolete; otherwise done receives it.
// getSnapshot returns the latest snapshot of a finalized block, or nil.
func (e *Executor) RollBack(getSnapshot func() *ledger.Snapshot, done func(*ledger.Ledger)) {
	orphan := e.finalized.speculated
	snapshot, verified := getSnapshot(), e.verified
	var rebuilt *ledger.Ledger
	var err error
	e.environment.Scheduler.RunJob(runloop.PoolDisk, func() { rebuilt, err = e.rebuildLedger(snapshot, orphan.parent.Checkpoint.GetHeight(), verified) }, func() {
		switch {
		case e.finalized.speculated != orphan:
		case err != nil:
			e.environment.Logger.Warn("cannot roll back the ledger", "error", err, "retry_in", rollbackRetryInterval)
			e.environment.Scheduler.RunAfter(rollbackRetryInterval, func() {
				if e.finalized.speculated == orphan {
					e.RollBack(getSnapshot, done)
				}
			})
		case !proto.Equal(rebuilt.GetCheckpoint(), orphan.parent.Checkpoint):
			e.environment.Fail(fmt.Errorf("executing the blocks up to height %d again gave another checkpoint", orphan.parent.Checkpoint.GetHeight()))
		default:
			done(rebuilt)
		}
	})
}

// rebuildLedger executes the finalized blocks up to height, from snapshot or, if that is nil, from genesis. It blocks.
func (e *Executor) rebuildLedger(snapshot *ledger.Snapshot, height uint64, verified heightRange) (rebuilt *ledger.Ledger, err error) {
	if snapshot == nil {
		rebuilt = ledger.New(e.environment.Log)
	} else if rebuilt, err = snapshot.RestoreLedger(e.environment.Log); err != nil {
		return nil, fmt.Errorf("restore the snapshot at height %d: %w", snapshot.Height, err)
	}
	type decodingBlock struct {
		header   *pb.BlockHeader
		getBatch func() *ledger.Batch
	}
	var queue []decodingBlock
	var decoders sync.WaitGroup
	defer decoders.Wait()
	for next := rebuilt.GetCheckpoint().GetHeight() + 1; next <= height; next++ {
		block, err := e.environment.Store.GetBlock(next)
		if err != nil {
			return nil, fmt.Errorf("read block %d: %w", next, err)
		}
		getBatch := newBatchGetter(block.GetPayload(), rebuilt.GetGovernance().Log, verified.contains(next))
		decoders.Go(func() { getBatch() })
		queue = append(queue, decodingBlock{block.GetHeader(), getBatch})
		for ; len(queue) == maxDecodedBlocks || next == height && len(queue) > 0; queue = slices.Delete(queue, 0, 1) {
			rebuilt.Execute(queue[0].header, queue[0].getBatch())
		}
	}
	return rebuilt, nil
}
