package replica

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The ledger executes a block once it is certified, so that the certificate which finalizes the block also signs
// its checkpoint. Its lasting effects wait for chain.Finalize, in which the ledger is at the finalized block.
// Elsewhere, whatever is irreversible or promised to a client must not rely on the ledger alone, but on
// getFinalizedCheckpoint, GetGovernance, findConfiguration, IsPending and IsAvailable.

// rollbackRetryInterval is the time after which a rollback reads again a block that was unreadable.
const rollbackRetryInterval = time.Second

// execution is a block that the ledger has executed, and whose effects are not yet applied.
type execution struct {
	parent consensus.Base
	batch  *ledger.Batch
	result *ledger.Result
}

func (c *chain) Speculate(id signing.Digest, block *pb.Block) *pb.Checkpoint {
	c.speculated = c.executeBlock(id, block)
	c.voter.answerRequests(c.speculated.result)
	return c.speculated.result.Checkpoint
}

func (c *chain) isDecidedSpeculatively(proposalID signing.Digest) bool {
	return c.speculated != nil && slices.ContainsFunc(c.speculated.result.Entries, func(entry ledger.Entry) bool { return entry.ProposalID == proposalID })
}

func (c *chain) isAvailableSpeculatively(proposalID signing.Digest) bool {
	return c.speculated != nil && slices.ContainsFunc(c.speculated.result.Available, func(attemptID signing.Digest) bool {
		attempt := c.ledger.FindAttempt(attemptID)
		return attempt != nil && attempt.ProposalID == proposalID
	})
}

// RollBack builds a new ledger outside the loop, so that the replica still takes part in changes of the term.
// A snapshot that is installed in the meantime makes the result obsolete.
func (c *chain) RollBack() {
	orphan := c.speculated
	var snapshot *ledger.Snapshot
	if recent := c.snapshots.recent; len(recent) > 0 {
		snapshot = recent[len(recent)-1]
	}
	var rebuilt *ledger.Ledger
	var err error
	c.config.Scheduler.RunJob(runloop.PoolDisk, func() { rebuilt, err = c.rebuildLedger(snapshot, orphan.parent.Checkpoint.GetHeight()) }, func() {
		switch {
		case c.speculated != orphan:
		case err != nil:
			c.config.Logger.Warn("cannot roll back the ledger", "error", err, "retry_in", rollbackRetryInterval)
			c.config.Scheduler.RunAfter(rollbackRetryInterval, func() {
				if c.speculated == orphan {
					c.RollBack()
				}
			})
		case !proto.Equal(rebuilt.GetCheckpoint(), orphan.parent.Checkpoint):
			c.config.Fail(fmt.Errorf("executing the blocks up to height %d again gave another checkpoint", orphan.parent.Checkpoint.GetHeight()))
		default:
			c.replaceLedger(rebuilt)
		}
	})
}

// rebuildLedger executes the finalized blocks up to height, from snapshot or, if that is nil, from genesis. It blocks.
func (c *chain) rebuildLedger(snapshot *ledger.Snapshot, height uint64) (rebuilt *ledger.Ledger, err error) {
	if snapshot == nil {
		rebuilt = ledger.New(c.config.Log)
	} else if rebuilt, _, err = ledger.Restore(c.config.Log, snapshot.Parts); err != nil {
		return nil, fmt.Errorf("restore the snapshot at height %d: %w", snapshot.Height, err)
	}
	for next := rebuilt.GetCheckpoint().GetHeight() + 1; next <= height; next++ {
		block, err := c.config.Store.GetBlock(next)
		if err != nil {
			return nil, fmt.Errorf("read block %d: %w", next, err)
		}
		rebuilt.Execute(block.GetHeader(), ledger.DecodeBatch(block.GetPayload()))
	}
	return rebuilt, nil
}
