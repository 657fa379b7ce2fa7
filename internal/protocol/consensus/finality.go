package consensus

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// firstCheckpointRound is the first round of a term whose block carries a new checkpoint, that of its parent.
// The certificate of round 2 finalizes round 1, so from then on only the parent is executed ahead of finality.
const firstCheckpointRound = 3

// executor tracks what the host has executed.
type executor struct {
	// checkpoint is the result of the tree's root.
	checkpoint *pb.Checkpoint
	// speculated is the child of the root that the host executes, if any. speculatedCheckpoint is nil until it has the result.
	speculated           *blockNode
	speculatedCheckpoint *pb.Checkpoint
	// isRollingBack is set from RollBack until Core.InstallSnapshot.
	isRollingBack bool
	// hasFinalized is set from a Finalize effect until the next Tick.
	hasFinalized bool
	// certifiedHeight is the checkpoint height of the last Certify.
	certifiedHeight uint64
}

// isBusy reports that the host has yet to complete an Execute or RollBack effect.
func (e *executor) isBusy() bool { return e.isRollingBack || e.isExecuting() }

func (e *executor) isExecuting() bool { return e.speculated != nil && e.speculatedCheckpoint == nil }

// setBase replaces the tree with the block that the host executed last.
func (c *Core) setBase(base Base) {
	root := &blockNode{id: c.committee.LogID, block: &pb.Block{Header: base.Header}}
	if base.Header != nil {
		root.id = signing.HashBlockHeader(base.Header)
	}
	if base.Header.GetEpoch() != c.committee.Epoch { // Views restart in each epoch.
		root.block.Header = &pb.BlockHeader{Height: base.Header.GetHeight(), Checkpoint: base.Checkpoint}
	}
	c.tree = blockTree{root: root, final: root, tip: root}
	c.executor = executor{checkpoint: base.Checkpoint, certifiedHeight: c.executor.certifiedHeight}
}

// isBeforeOrigin reports that the host lacks the state from which the epoch starts. Only a snapshot can provide it.
func (c *Core) isBeforeOrigin() bool { return c.tree.root.getHeight() < c.committee.Origin.GetHeight() }

// hasEpochEnded reports that the root is the epoch's last block. Its descendants serve only to certify its checkpoint.
// They stay in the tree, from which a lagging voter can fetch them.
func (c *Core) hasEpochEnded() bool { return c.executor.checkpoint.GetEpochEnd() != nil }

// storeBlock adds a verified block to the tree and to the host's store, unless the tree has it.
func (c *Core) storeBlock(id signing.Digest, block *pb.Block, parent *blockNode) *blockNode {
	if node := c.tree.find(id); node != nil {
		return node
	}
	c.emitEffect(StoreBlock{id, block})
	node := c.tree.insert(id, block, parent)
	if id == c.highest.id {
		c.certifyNode(c.highest)
	}
	return node
}

// certifyNode records a verified certificate if the tree has its block, and applies the finality rule:
// a certified block finalizes its parent if the two have consecutive rounds of one term.
func (c *Core) certifyNode(certified certifiedBlock) {
	node := c.tree.find(certified.id)
	if node == nil || node.certificate != nil || certified.certificate == nil {
		return
	}
	node.certificate = certified.certificate
	c.tree.updateTip(node)
	if parent := node.parent; parent != nil && parent.getView().term == node.getView().term && parent.getHeight() > c.tree.final.getHeight() {
		c.tree.final = parent
	}
	c.publishCheckpoint(node.certificate)
	c.advanceFinality()
}

// advanceFinality has the host execute and finalize the blocks up to tree.final, one at a time.
func (c *Core) advanceFinality() {
	if c.proposer.isDeferring {
		return
	}
	for e := &c.executor; !c.hasDiverged && !e.isBusy() && !c.hasEpochEnded() && c.tree.tip != c.tree.root; {
		target := c.tree.final
		if target == c.tree.root {
			target = c.tree.tip
		}
		switch next := target.listPath()[0]; {
		case e.speculated != nil && e.speculated != next:
			c.config.Logger.Warn("rolling back a certified block that a later term does not extend", "height", e.speculated.getHeight())
			e.speculated, e.speculatedCheckpoint, e.isRollingBack = nil, nil, true
			c.emitEffect(RollBack{})
		case c.tree.final == c.tree.root:
			return
		case e.speculated == nil:
			c.executeCertified(next)
		default:
			c.finalizeSpeculated()
		}
	}
}

func (c *Core) finalizeSpeculated() {
	e := &c.executor
	// The host stores the entries and the snapshot of a finalized block, so a wrong result must not get that far.
	for _, node := range c.tree.descendants {
		if c.haltIfDiverged(e.speculatedCheckpoint, node.certificate) {
			return
		}
	}
	if !c.compareTrusted(e.speculatedCheckpoint) {
		return
	}
	c.emitEffect(Finalize{e.speculated.id, e.speculated.block})
	c.tree.setRoot(e.speculated)
	e.checkpoint, e.speculated, e.speculatedCheckpoint = e.speculatedCheckpoint, nil, nil
	e.hasFinalized = true
	for _, node := range c.tree.descendants {
		if node.certificate.GetHeader().GetCheckpoint().GetHeight() == e.checkpoint.GetHeight() {
			c.publishCheckpoint(node.certificate)
		}
	}
}

// HandleExecuted takes the result of the Execute effect for the block with id. It ignores one that a snapshot has made obsolete.
func (c *Core) HandleExecuted(id signing.Digest, checkpoint *pb.Checkpoint) {
	if e := &c.executor; e.speculated != nil && e.speculated.id == id {
		e.speculatedCheckpoint = checkpoint
		c.advanceFinality()
		c.storeWaitingProposals()
	}
}

// advanceExecutor executes the highest certified block ahead of the proposal that must carry its checkpoint.
// After a finalization it first yields to the host, because the write of a proposal that has arrived can then
// overlap it.
func (c *Core) advanceExecutor() {
	if e := &c.executor; e.hasFinalized {
		e.hasFinalized, c.nextTick = false, c.now
	} else if c.recovery.isComplete && !c.isTermAbandoned() && c.tree.tip.id == c.highest.id {
		c.findCheckpoint(c.tree.tip, c.getNextView().round)
	}
}

// isNextExecution reports whether the host is executing node, or could start on it now.
func (c *Core) isNextExecution(node *blockNode) bool {
	e := &c.executor
	if e.speculated != nil {
		return e.speculated == node && e.isExecuting()
	}
	return node.parent == c.tree.root && !e.isRollingBack && !c.hasEpochEnded()
}

// publishCheckpoint passes a certificate to the host, unless its checkpoint is old or the host's state has diverged.
func (c *Core) publishCheckpoint(certificate *pb.QuorumCertificate) {
	own, certified := c.executor.checkpoint, certificate.GetHeader().GetCheckpoint()
	if c.haltIfDiverged(own, certificate) || certified.GetHeight() < c.executor.certifiedHeight || certified.GetHeight() > own.GetHeight() {
		return
	}
	c.executor.certifiedHeight = certified.GetHeight()
	c.emitEffect(Certify{certificate})
}

// haltIfDiverged halts the Core if certificate, which is verified or nil, has another checkpoint for the height of own.
// It reports whether the Core has halted.
func (c *Core) haltIfDiverged(own *pb.Checkpoint, certificate *pb.QuorumCertificate) bool {
	certified := certificate.GetHeader().GetCheckpoint()
	if !c.hasDiverged && certificate != nil && certified.GetHeight() == own.GetHeight() && !proto.Equal(certified, own) {
		c.hasDiverged = true
		c.emitEffect(Halt{fmt.Errorf("%w at height %d", ErrDiverged, own.GetHeight())})
	}
	return c.hasDiverged
}

// findCheckpoint returns the checkpoint that a block in round with a certified parent must carry. It depends on the
// chain alone, so the leader has no choice. The result is nil until the replica has executed parent.
func (c *Core) findCheckpoint(parent *blockNode, round uint64) *pb.Checkpoint {
	repeated := parent.block.GetHeader().GetCheckpoint()
	switch {
	case round < firstCheckpointRound:
		return repeated
	case c.hasEpochEnded() && parent != c.tree.root:
		return c.executor.checkpoint
	}
	checkpoint := c.executeCertified(parent)
	if checkpoint.GetEpochEnd() != nil {
		// A vote on that checkpoint needs the epoch's last snapshot on disk, and only a finalized block's is saved.
		return repeated
	}
	return checkpoint
}

// executeCertified returns the result of a certified block, or nil if that is unknown. It starts the execution of a child of the root.
func (c *Core) executeCertified(node *blockNode) *pb.Checkpoint {
	e := &c.executor
	if node == c.tree.root {
		return e.checkpoint
	}
	if node.parent == c.tree.root && e.speculated == nil && !e.isRollingBack {
		e.speculated = node
		c.emitEffect(Execute{node.id, node.block})
	}
	if node != e.speculated {
		return nil
	}
	return e.speculatedCheckpoint
}
