package consensus

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A leader's host may execute each proposal on a copy of its state, while the votes arrive. With that result the leader
// proposes the next block as soon as it has the certificate, and defers the finalization and the execution that the
// certificate allows until that proposal has left.
//
// The result only fills the header. Every voter, the leader included, compares the header with its own execution, so a
// wrong result cannot be signed. The leader defers only if the host has executed the parent, so it is at most one
// block ahead of its host.

// HandleLookahead takes the checkpoint after the leader's latest proposal. It ignores that of any other block.
func (c *Core) HandleLookahead(id signing.Digest, checkpoint *pb.Checkpoint) {
	if p := &c.proposer; p.isCollecting() && p.node.id == id {
		p.lookaheadCheckpoint = checkpoint
	}
}

// canDeferFinality reports whether the next proposal needs nothing that follows from the certificate of the latest one.
// At the end of an epoch it does, because findCheckpoint then returns another checkpoint than that of the parent.
func (c *Core) canDeferFinality() bool {
	p, e := &c.proposer, &c.executor
	isParentExecuted := e.speculated != nil && e.speculated == p.node.parent && !e.isExecuting()
	endsEpoch := p.lookaheadCheckpoint.GetEpochEnd() != nil || e.speculatedCheckpoint.GetEpochEnd() != nil
	hasResult := p.lookaheadCheckpoint != nil && p.node.getView().round >= firstCheckpointRound
	return hasResult && isParentExecuted && !endsEpoch
}

// limitDeferral ends the deferral unless the next proposal is about to leave. Clients wait for the finalization.
func (c *Core) limitDeferral() {
	p := &c.proposer
	isDueSoon := c.demand.HasRecords && !c.demand.IsCongested && c.now-p.proposedAt >= c.config.BlockInterval/2
	if !isDueSoon || c.isTermAbandoned() || c.tree.tip != p.node || c.highest.id != p.node.id {
		c.endDeferral()
	}
}

func (c *Core) endDeferral() {
	if c.proposer.isDeferring {
		c.proposer.isDeferring = false
		c.advanceFinality()
	}
}

// findNextCheckpoint returns the checkpoint of the leader's next proposal, or nil if that is unknown.
func (c *Core) findNextCheckpoint() *pb.Checkpoint {
	if c.proposer.isDeferring {
		return c.proposer.lookaheadCheckpoint
	}
	return c.findCheckpoint(c.tree.tip, c.getNextView().round)
}
