package checker

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// EncodeMessage returns the canonical encoding of a decoded message.
func EncodeMessage(message proto.Message) []byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // Decoding has validated the strings.
	return encoded
}

func hashParts(kind string, parts ...[]byte) history.Digest {
	input := []byte("declog/v1/" + kind + "\x00")
	for _, part := range parts {
		input = append(binary.BigEndian.AppendUint64(input, uint64(len(part))), part...)
	}
	return sha256.Sum256(input)
}

// HashProposal returns the proposal ID.
func HashProposal(proposal *pb.Proposal) history.Digest {
	return hashParts("proposal", EncodeMessage(proposal))
}

// HashAction returns the action ID.
func HashAction(action *pb.Action) history.Digest { return hashParts("action", EncodeMessage(action)) }

// HashBlock returns the ID of the block that a quorum certificate certifies.
func HashBlock(certificate *pb.QuorumCertificate) history.Digest {
	return hashParts("block", EncodeMessage(certificate.GetHeader()))
}

// HashEvidence returns the digest of manifest, or an error unless contents are the items that it lists.
func HashEvidence(manifest *pb.Manifest, contents [][]byte) (history.Digest, error) {
	if len(contents) != len(manifest.GetItems()) {
		return history.Digest{}, fmt.Errorf("evidence has %d items, and its manifest lists %d", len(contents), len(manifest.GetItems()))
	}
	for position, item := range manifest.GetItems() {
		if !isEqualDigest(sha256.Sum256(contents[position]), item.GetDigest()) {
			return history.Digest{}, fmt.Errorf("item %q differs from its digest in the manifest", item.GetName())
		}
	}
	return hashParts("manifest", EncodeMessage(manifest)), nil
}

func isEqualDigest(digest history.Digest, field []byte) bool {
	return string(digest[:]) == string(field)
}

// HashLeaf returns the RFC 6962 hash of an encoded entry.
func HashLeaf(encoded []byte) (digest history.Digest) {
	hasher := sha256.New()
	hasher.Write([]byte{0})
	hasher.Write(encoded)
	hasher.Sum(digest[:0])
	return digest
}

func hashChildren(left, right history.Digest) history.Digest {
	return sha256.Sum256(append(append([]byte{1}, left[:]...), right[:]...))
}

// Tree computes the RFC 6962 root of a growing sequence of leaves. The zero value is the empty tree.
type Tree struct {
	size uint64
	// subtrees holds the roots of the perfect subtrees, largest first.
	subtrees []history.Digest
}

// GetSize returns the number of leaves.
func (t *Tree) GetSize() uint64 { return t.size }

// AppendLeaf adds a leaf hash.
func (t *Tree) AppendLeaf(hash history.Digest) {
	for range bits.TrailingZeros64(^t.size) {
		last := len(t.subtrees) - 1
		hash, t.subtrees = hashChildren(t.subtrees[last], hash), t.subtrees[:last]
	}
	t.subtrees = append(t.subtrees, hash)
	t.size++
}

// ComputeRoot returns the root of the leaves so far.
func (t *Tree) ComputeRoot() history.Digest {
	if t.size == 0 {
		return sha256.Sum256(nil)
	}
	root := t.subtrees[len(t.subtrees)-1]
	for position := len(t.subtrees) - 2; position >= 0; position-- {
		root = hashChildren(t.subtrees[position], root)
	}
	return root
}

// computeRootFromProof follows the definition of an audit path in RFC 6962, section 2.1.1.
func computeRootFromProof(leaf history.Digest, index, size uint64, proof [][]byte) (root history.Digest, isWellFormed bool) {
	if size <= 1 || len(proof) == 0 {
		return leaf, size == 1 && index == 0 && len(proof) == 0
	}
	sibling, rest := proof[len(proof)-1], proof[:len(proof)-1]
	if len(sibling) != sha256.Size {
		return root, false
	}
	split := uint64(1) << (bits.Len64(size-1) - 1)
	if index < split {
		root, isWellFormed = computeRootFromProof(leaf, index, split, rest)
		return hashChildren(root, history.Digest(sibling)), isWellFormed
	}
	root, isWellFormed = computeRootFromProof(leaf, index-split, size-split, rest)
	return hashChildren(history.Digest(sibling), root), isWellFormed
}
