package erasure

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/transparency-dev/merkle/rfc6962"
	"golang.org/x/sys/cpu"

	"github.com/pilgrim-cloud/declog/signing"
)

// The shards of a codeword have equal lengths, so AVX-512 hashes 16 at a time, and GFNI codes them with matrices that are computed once.
// See journal/decisions/evidence-path.md. GODEBUG=cpu.avx512f=off disables both.

var hasVectorKernels = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512GFNI

// hashStates holds one SHA-256 state per lane.
type hashStates [8][laneCount]uint32

// The constants of FIPS 180-4.
var (
	initialState   = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
	roundConstants = [64]uint32{ //nolint:unused // hashBlocks reads it.
		0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
		0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
		0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
		0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
		0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
		0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
		0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
		0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
	}
)

var byteReversal = [16]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12} //nolint:unused // hashBlocks reads it.

// computeParityRows writes parityGroupSize rows of size bytes, which is a positive multiple of vectorSize.
//
//go:noescape
func computeParityRows(parity, data *byte, matrices *uint64, dataRowCount, stride, size int)

// hashBlocks reads blockCount blocks, at least one, of each of laneCount messages.
//
//go:noescape
func hashBlocks(states *hashStates, messages *byte, stride, blockCount int)

// deriveMatrices returns the bit matrices of GF2P8AFFINEQB, by group of parity rows, data row and parity row.
// The code is linear, so the library's parity of each single bit defines them.
func (c *Coder) deriveMatrices() []uint64 {
	rows := slices.Collect(slices.Chunk(make([]byte, c.shardCount*8*c.dataShardCount), 8*c.dataShardCount))
	for column := range rows[0] {
		rows[column/8][column] = 1 << (column % 8)
	}
	c.encodeRows(rows)
	matrices := make([]uint64, roundUp(c.shardCount-c.dataShardCount, parityGroupSize)*c.dataShardCount)
	for index, row := range rows[c.dataShardCount:] {
		for column, product := range row {
			matrix := &matrices[(index/parityGroupSize*c.dataShardCount+column/8)*parityGroupSize+index%parityGroupSize]
			for bit := range 8 {
				*matrix |= uint64(product>>bit&1) << (8*(7-bit) + column%8)
			}
		}
	}
	return matrices
}

// completeWithVectors is completeCodeword for the layout of fillCodeword.
func (c *Coder) completeWithVectors(word *codeword, dataSize, stride int) {
	matrices := c.getMatrices()
	for row := c.dataShardCount; row < c.shardCount; row, matrices = row+parityGroupSize, matrices[parityGroupSize*c.dataShardCount:] {
		parity := word.buffer[row*stride : (row+parityGroupSize)*stride]
		computeParityRows(&parity[vectorSize], &word.buffer[vectorSize], &matrices[0], c.dataShardCount, stride, len(word.rows[0]))
	}
	leaves := word.buffer[vectorSize-leafHeaderSize:]
	for index := range c.shardCount {
		appendLeafHeader(leaves[index*stride:][:0], uint64(dataSize), index)
	}
	word.tree.nodes = appendDigests(word.tree.nodes[:0], leaves, c.shardCount, stride, leafHeaderSize+word.shardSize)
	word.tree.hashLevels()
}

// appendParents appends the parents of as many leading pairs of children as fill whole vectors.
func appendParents(parents, children []signing.Digest) []signing.Digest {
	const stride = 2 * sha256.BlockSize
	for ; hasVectorKernels && len(children) >= 2*laneCount; children = children[2*laneCount:] {
		var messages [laneCount * stride]byte
		for lane := range laneCount {
			_ = append(append(append(messages[lane*stride:][:0], rfc6962.RFC6962NodeHashPrefix), children[2*lane][:]...), children[2*lane+1][:]...)
		}
		parents = appendDigests(parents, messages[:], laneCount, stride, 1+2*sha256.Size)
	}
	return parents
}

// appendDigests appends the SHA-256 of count messages of size bytes, which begin stride bytes apart. It writes the padding after each,
// and also reads the messages up to the next multiple of laneCount.
func appendDigests(digests []signing.Digest, messages []byte, count, stride, size int) []signing.Digest {
	paddedSize := roundUp(size+minPaddingSize, sha256.BlockSize)
	for first := 0; first < count; first += laneCount {
		group := messages[first*stride : (first+laneCount-1)*stride+paddedSize]
		var states hashStates
		for lane := range laneCount {
			padding := group[lane*stride:][size:paddedSize]
			clear(padding)
			padding[0] = 0x80
			binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(size))
			for word := range states {
				states[word][lane] = initialState[word]
			}
		}
		hashBlocks(&states, &group[0], stride, paddedSize/sha256.BlockSize)
		for lane := range min(laneCount, count-first) {
			digests = append(digests, signing.Digest{})
			for word := range states {
				binary.BigEndian.PutUint32(digests[len(digests)-1][4*word:], states[word][lane])
			}
		}
	}
	return digests
}
