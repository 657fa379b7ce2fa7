// Package erasure splits data into Reed-Solomon shards under a Merkle root.
//
// A root names at most one byte string. Decode re-encodes what it reconstructs and compares the root,
// so all sufficient sets of verified shards return the same data, or all return ErrRootMismatch.
package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// ErrRootMismatch means that the shards of the data do not have the expected root.
var ErrRootMismatch = errors.New("data does not encode to the shard root")

// vectorSize is the granularity of the library's SIMD kernels. It codes any remainder one pair of shards at a time.
const vectorSize = 64

// Coder encodes and decodes with fixed shard counts. It is safe for concurrent use and starts no goroutine.
type Coder struct {
	shardCount     int
	dataShardCount int
	encoder        reedsolomon.Encoder
	codewords      sync.Pool
}

// codeword holds all shards of one byte string and their Merkle tree.
type codeword struct {
	buffer []byte
	// rows are the shards. Each may be followed by zeros up to a multiple of vectorSize.
	rows      [][]byte
	shardSize int
	tree      tree
}

// NewCoder returns a Coder with which any dataShardCount of shardCount shards restore the data.
func NewCoder(shardCount, dataShardCount int) (*Coder, error) {
	if dataShardCount < 1 || dataShardCount > shardCount || shardCount > validatorset.MaxValidators {
		return nil, fmt.Errorf("cannot code with %d data shards of %d: expected 1 <= data shards <= shards <= %d",
			dataShardCount, shardCount, validatorset.MaxValidators)
	}
	encoder, err := reedsolomon.New(dataShardCount, shardCount-dataShardCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		return nil, fmt.Errorf("create Reed-Solomon encoder: %w", err)
	}
	return &Coder{
		shardCount: shardCount, dataShardCount: dataShardCount, encoder: encoder,
		codewords: sync.Pool{New: func() any { return new(codeword) }},
	}, nil
}

// GetDataShardCount returns the number of shards that restore the data.
func (c *Coder) GetDataShardCount() int { return c.dataShardCount }

// GetShardSize returns the length of each shard of dataSize bytes.
func (c *Coder) GetShardSize(dataSize uint64) uint64 {
	return (max(dataSize, 1)-1)/uint64(c.dataShardCount) + 1
}

// Encode returns the encoding of data and all its shards. They may share the memory of data.
func (c *Coder) Encode(data []byte) (*pb.Encoding, []*pb.Shard) {
	var word codeword
	if len(data) > maxPooledDataBytes {
		c.splitLargeData(&word, data)
	} else {
		c.fillCodeword(&word, data)
	}
	root := word.tree.getRoot()
	shards := make([]*pb.Shard, c.shardCount)
	for index := range shards {
		shards[index] = &pb.Shard{
			ShardRoot: root[:], Index: uint32(index), Data: word.rows[index][:word.shardSize], Proof: word.tree.buildProof(index),
		}
	}
	return &pb.Encoding{ShardRoot: root[:], PackedSize: uint64(len(data))}, shards
}

// maxPooledDataBytes keeps the codewords of large bundles out of the pool, in which they would count as live memory.
const maxPooledDataBytes = 2 << 20

// EncodeShard is Encode for a caller that keeps only the shard at index. It does not allocate the others.
func (c *Coder) EncodeShard(data []byte, index int) (*pb.Encoding, *pb.Shard) {
	if len(data) > maxPooledDataBytes {
		return c.encodeShardInStripes(data, index)
	}
	word := c.codewords.Get().(*codeword)
	defer c.codewords.Put(word)
	c.fillCodeword(word, data)
	root := word.tree.getRoot()
	return &pb.Encoding{ShardRoot: root[:], PackedSize: uint64(len(data))}, &pb.Shard{
		ShardRoot: root[:], Index: uint32(index), Data: bytes.Clone(word.rows[index][:word.shardSize]), Proof: word.tree.buildProof(index),
	}
}

// DeriveShard re-encodes data and returns the shard at index, or ErrRootMismatch.
func (c *Coder) DeriveShard(encoding *pb.Encoding, data []byte, index int) (*pb.Shard, error) {
	if uint64(len(data)) != encoding.GetPackedSize() {
		return nil, fmt.Errorf("%w: data has %d bytes, expected %d", ErrRootMismatch, len(data), encoding.GetPackedSize())
	}
	_, shard := c.EncodeShard(data, index)
	if !bytes.Equal(shard.GetShardRoot(), encoding.GetShardRoot()) {
		return nil, fmt.Errorf("%w: computed %x, expected %x", ErrRootMismatch, shard.GetShardRoot(), encoding.GetShardRoot())
	}
	return shard, nil
}

// VerifyShard checks that shard is the one at index under the encoding's root.
func (c *Coder) VerifyShard(encoding *pb.Encoding, shard *pb.Shard, index int) error {
	if index < 0 || index >= c.shardCount || shard.GetIndex() != uint32(index) {
		return fmt.Errorf("shard has index %d, expected %d of %d", shard.GetIndex(), index, c.shardCount)
	}
	if size := c.GetShardSize(encoding.GetPackedSize()); uint64(len(shard.GetData())) != size {
		return fmt.Errorf("shard %d has %d bytes, expected %d", index, len(shard.GetData()), size)
	}
	leaf := hashLeaf(encoding.GetPackedSize(), index, shard.GetData())
	root, isComplete := computeRoot(leaf, index, c.shardCount, shard.GetProof())
	if !isComplete || !bytes.Equal(root[:], encoding.GetShardRoot()) || !bytes.Equal(root[:], shard.GetShardRoot()) {
		return fmt.Errorf("shard %d has no valid proof for root %x", index, encoding.GetShardRoot())
	}
	return nil
}

// Decode restores the data from shards that passed VerifyShard, and also returns the shard at index.
// It returns ErrRootMismatch if the root commits to shards that are not the encoding of any data.
func (c *Coder) Decode(encoding *pb.Encoding, shards []*pb.Shard, index int) ([]byte, *pb.Shard, error) {
	rows := make([][]byte, c.shardCount)
	for _, shard := range shards {
		rows[shard.GetIndex()] = shard.GetData()
	}
	if err := c.encoder.ReconstructData(rows); err != nil {
		return nil, nil, fmt.Errorf("reconstruct from %d shards: %w", len(shards), err)
	}
	data := slices.Concat(rows[:c.dataShardCount]...)[:encoding.GetPackedSize()]
	shard, err := c.DeriveShard(encoding, data, index)
	if err != nil {
		return nil, nil, err
	}
	return data, shard, nil
}

// fillCodeword encodes data into word and reuses its memory.
func (c *Coder) fillCodeword(word *codeword, data []byte) {
	word.shardSize = int(c.GetShardSize(uint64(len(data))))
	rowSize := (word.shardSize + vectorSize - 1) / vectorSize * vectorSize
	if cap(word.buffer) < rowSize*c.shardCount {
		word.buffer = make([]byte, rowSize*c.shardCount)
	}
	word.rows = slices.AppendSeq(word.rows[:0], slices.Chunk(word.buffer[:rowSize*c.shardCount], rowSize))
	remaining := data
	for _, row := range word.rows[:c.dataShardCount] {
		copiedSize := copy(row[:word.shardSize], remaining)
		clear(row[copiedSize:])
		remaining = remaining[copiedSize:]
	}
	c.completeCodeword(word, len(data))
}

// splitLargeData is fillCodeword without a copy of the rows that data fills. It does not pad the rows.
func (c *Coder) splitLargeData(word *codeword, data []byte) {
	word.shardSize = int(c.GetShardSize(uint64(len(data))))
	sharedSize := len(data) - len(data)%word.shardSize
	word.buffer = make([]byte, word.shardSize*c.shardCount-sharedSize)
	copy(word.buffer, data[sharedSize:])
	word.rows = slices.AppendSeq(slices.Collect(slices.Chunk(data[:sharedSize], word.shardSize)), slices.Chunk(word.buffer, word.shardSize))
	c.completeCodeword(word, len(data))
}

// completeCodeword computes the parity rows and the tree.
func (c *Coder) completeCodeword(word *codeword, dataSize int) {
	if err := c.encoder.Encode(word.rows); err != nil {
		panic(fmt.Sprintf("encode %d rows of %d bytes: %v", len(word.rows), word.shardSize, err))
	}
	word.tree.nodes = slices.Grow(word.tree.nodes[:0], 2*c.shardCount)
	for index, row := range word.rows {
		word.tree.nodes = append(word.tree.nodes, hashLeaf(uint64(dataSize), index, row[:word.shardSize]))
	}
	word.tree.hashLevels()
}
