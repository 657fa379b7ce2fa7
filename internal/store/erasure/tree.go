package erasure

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/signing"
)

// tree is an RFC 6962 Merkle tree. Unlike the library's, it hashes without allocating.
type tree struct {
	// nodes holds the levels in sequence, leaves first. The last node of an odd level is repeated in the next level.
	nodes     []signing.Digest
	leafCount int
}

// hashLevels appends the upper levels to nodes, which must hold only the leaves.
func (t *tree) hashLevels() {
	t.leafCount = len(t.nodes)
	for start, width := 0, t.leafCount; width > 1; start, width = start+width, (width+1)/2 {
		for offset := 0; offset+1 < width; offset += 2 {
			t.nodes = append(t.nodes, hashChildren(t.nodes[start+offset], t.nodes[start+offset+1]))
		}
		if width%2 == 1 {
			t.nodes = append(t.nodes, t.nodes[start+width-1])
		}
	}
}

func (t *tree) getRoot() signing.Digest { return t.nodes[len(t.nodes)-1] }

// buildProof returns the concatenated hashes of the inclusion proof of the leaf at index.
func (t *tree) buildProof(index int) []byte {
	proof := make([]byte, 0, bits.Len(uint(t.leafCount-1))*sha256.Size)
	for start, width := 0, t.leafCount; width > 1; start, width = start+width, (width+1)/2 {
		if sibling := index ^ 1; sibling < width {
			proof = append(proof, t.nodes[start+sibling][:]...)
		}
		index /= 2
	}
	return proof
}

// computeRoot returns the root that proof implies, and whether proof has exactly the required length.
func computeRoot(leaf signing.Digest, index, leafCount int, proof []byte) (root signing.Digest, isComplete bool) {
	node := leaf
	for width := leafCount; width > 1; width, index = (width+1)/2, index/2 {
		if index^1 >= width {
			continue
		}
		if len(proof) < sha256.Size {
			return signing.Digest{}, false
		}
		if index%2 == 0 {
			node = hashChildren(node, signing.Digest(proof))
		} else {
			node = hashChildren(signing.Digest(proof), node)
		}
		proof = proof[sha256.Size:]
	}
	return node, len(proof) == 0
}

// hashLeaf binds a shard to the length of the data and to its index.
func hashLeaf(dataSize uint64, index int, shard []byte) signing.Digest {
	var buffer [sha256.Size]byte
	hasher := sha256.New()
	hasher.Write(appendLeafHeader(buffer[:0], dataSize, index))
	hasher.Write(shard)
	return signing.Digest(hasher.Sum(buffer[:0]))
}

func hashChildren(left, right signing.Digest) signing.Digest {
	buffer := [1 + 2*sha256.Size]byte{rfc6962.RFC6962NodeHashPrefix}
	copy(buffer[1:], left[:])
	copy(buffer[1+sha256.Size:], right[:])
	return sha256.Sum256(buffer[:])
}

func appendLeafHeader(header []byte, dataSize uint64, index int) []byte {
	header = binary.BigEndian.AppendUint64(append(header, rfc6962.RFC6962LeafHashPrefix, signing.FormatVersion), dataSize)
	return binary.BigEndian.AppendUint16(header, uint16(index))
}
