package signing

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// IsGroupMember reports whether a signature on the action also covers other resolutions.
func IsGroupMember(action *pb.Action) bool { return len(action.GetResolution().GetGroupProof()) > 0 }

// LinkGroup sets group_proof in one or more resolutions that lack it, and returns the root of their Merkle tree.
// A single resolution stays unchanged.
func LinkGroup(actions []*pb.Action) (root []byte) {
	if len(actions) == 1 {
		return computeGroupRoot(actions[0])
	}
	halves := [2][]*pb.Action{actions[:len(actions)/2], actions[len(actions)/2:]}
	roots := [2][]byte{LinkGroup(halves[0]), LinkGroup(halves[1])}
	for side, half := range halves {
		for _, action := range half {
			action.GetResolution().GroupProof = append(action.GetResolution().GroupProof, roots[1-side])
		}
	}
	return hashGroupNode(roots[0], roots[1])
}

// computeGroupRoot starts at the leaf, which is the ID that the action would have without group_proof.
func computeGroupRoot(action *pb.Action) []byte {
	leaf := proto.CloneOf(action)
	leaf.GetResolution().GroupProof = nil
	leafID := HashAction(leaf)
	node := leafID[:]
	for _, sibling := range action.GetResolution().GetGroupProof() {
		node = hashGroupNode(node, sibling)
	}
	return node
}

// hashGroupNode sorts the children, so that a proof needs no leaf index.
func hashGroupNode(first, second []byte) []byte {
	if bytes.Compare(first, second) > 0 {
		first, second = second, first
	}
	digest := Hash("resolution-node", first, second)
	return digest[:]
}
