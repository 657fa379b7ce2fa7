package consensus

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// blockNode is the last finalized block, or a stored descendant of it.
type blockNode struct {
	id signing.Digest
	// block has only a header if the node is a Base.
	block *pb.Block
	// parent is nil for the root.
	parent *blockNode
	// certificate is nil until a verified one is known.
	certificate *pb.QuorumCertificate
}

func (n *blockNode) getView() view     { return getView(n.block.GetHeader()) }
func (n *blockNode) getHeight() uint64 { return n.block.GetHeader().GetHeight() }

// listPath returns the nodes from the root, exclusive, to n.
func (n *blockNode) listPath() []*blockNode {
	var path []*blockNode
	for ; n.parent != nil; n = n.parent {
		path = append(path, n)
	}
	slices.Reverse(path)
	return path
}

// blockTree holds the blocks that may still be finalized: two in a stable term, and a few per term that failed since.
type blockTree struct {
	// root is the last finalized block.
	root *blockNode
	// final is the highest node that the finality rule covers. It is above the root until the host has executed it.
	final *blockNode
	// tip is the certified node with the highest view, or else the root.
	tip *blockNode
	// descendants lists the other nodes, each after its parent.
	descendants []*blockNode
}

func (t *blockTree) find(id signing.Digest) *blockNode {
	if t.root.id == id {
		return t.root
	}
	for _, node := range t.descendants {
		if node.id == id {
			return node
		}
	}
	return nil
}

// HasBlock reports whether the block is the last finalized one, or a known descendant of that.
func (c *Core) HasBlock(id signing.Digest) bool { return c.tree.find(id) != nil }

func (t *blockTree) insert(id signing.Digest, block *pb.Block, parent *blockNode) *blockNode {
	node := &blockNode{id: id, block: block, parent: parent}
	t.descendants = append(t.descendants, node)
	return node
}

// updateTip makes node the tip if it is certified and has a higher view.
func (t *blockTree) updateTip(node *blockNode) {
	if node.certificate != nil && node.getView().isAfter(t.tip.getView()) {
		t.tip = node
	}
}

// setRoot discards every node that does not descend from root.
func (t *blockTree) setRoot(root *blockNode) {
	candidates, final := t.descendants, t.final
	root.parent = nil
	*t = blockTree{root: root, final: root, tip: root}
	for _, node := range candidates {
		if node.parent == nil || node.parent != root && node.parent.parent == nil {
			node.parent = nil // Marks the node as discarded for its children.
			continue
		}
		t.descendants = append(t.descendants, node)
		t.updateTip(node)
		if node == final {
			t.final = final
		}
	}
}
