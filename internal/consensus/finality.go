package consensus

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// firstCheckpointRound is the first round of a term whose block carries a new checkpoint:
// the certificate of round 2 finalizes round 1.
const firstCheckpointRound = 3

// executor tracks what the host has executed.
type executor struct {
	// checkpoint is the result of the tree's root.
	checkpoint *pb.Checkpoint
	// certifiedHeight is the checkpoint height of the last Host.Certify.
	certifiedHeight uint64
	// hasDiverged is set if a quorum certified a checkpoint that differs from the host's.
	hasDiverged bool
}

// setBase replaces the tree with the block that the host executed last.
func (c *Core) setBase(base Base) {
	root := &blockNode{id: c.committee.LogID, block: &pb.Block{Header: base.Header}}
	if base.Header != nil {
		root.id = signing.HashBlockHeader(base.Header)
	}
	if base.Header.GetEpoch() != c.committee.Epoch { // Views restart in each epoch.
		root.block.Header = &pb.BlockHeader{Height: base.Header.GetHeight(), Checkpoint: base.Checkpoint}
	}
	c.tree = blockTree{root: root, tip: root}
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
	c.host.StoreBlock(id, block)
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
	c.publishCheckpoint(node.certificate)
	if node.parent != nil && node.parent != c.tree.root && node.parent.getView().term == node.getView().term {
		root := c.tree.root
		for _, final := range node.parent.listPath() {
			if c.hasEpochEnded() {
				break
			}
			c.executor.checkpoint, root = c.host.Finalize(final.id, final.block), final
		}
		c.tree.setRoot(root)
	}
}

// publishCheckpoint passes a certificate to the host, unless its checkpoint is old or the host's state has diverged.
func (c *Core) publishCheckpoint(certificate *pb.QuorumCertificate) {
	own, certified := c.executor.checkpoint, certificate.GetHeader().GetCheckpoint()
	if c.executor.hasDiverged || certified.GetHeight() < c.executor.certifiedHeight || certified.GetHeight() > own.GetHeight() {
		return
	}
	if certified.GetHeight() == own.GetHeight() && !proto.Equal(certified, own) {
		c.executor.hasDiverged = true
		c.config.Logger.Error("local checkpoint differs from the certified one; restart the validator to execute the blocks again",
			"height", own.GetHeight())
		return
	}
	c.executor.certifiedHeight = certified.GetHeight()
	c.host.Certify(certificate)
}

// findCheckpoint returns the checkpoint that a block in round with a certified parent must carry. It depends on the
// chain alone, so the leader has no choice. The result is nil if the replica has already executed parent.
func (c *Core) findCheckpoint(parent *blockNode, round uint64) *pb.Checkpoint {
	switch {
	case round < firstCheckpointRound:
		return parent.block.GetHeader().GetCheckpoint()
	case parent.parent == c.tree.root, parent.parent != nil && c.hasEpochEnded():
		return c.executor.checkpoint
	default:
		return nil
	}
}
