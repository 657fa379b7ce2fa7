package erasure

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// RowCoder computes the data of the shard at one index, without the other shards and their tree. It is safe for concurrent use.
type RowCoder struct {
	coder *Coder
	index int
	// encoder is nil for a data shard.
	encoder reedsolomon.Encoder
}

// NewRowCoder returns the RowCoder of the shard at index.
func (c *Coder) NewRowCoder(index int) (*RowCoder, error) {
	if index < c.dataShardCount {
		return &RowCoder{coder: c, index: index}, nil
	}
	matrix := slices.Collect(slices.Chunk(make([]byte, c.shardCount*c.dataShardCount), c.dataShardCount))
	for column := range c.dataShardCount { // The codeword of the identity matrix is the generator matrix.
		matrix[column][column] = 1
	}
	if err := c.encoder.Encode(matrix); err != nil {
		return nil, fmt.Errorf("compute the generator matrix: %w", err)
	}
	encoder, err := reedsolomon.New(c.dataShardCount, 1,
		reedsolomon.WithCustomMatrix(matrix[index:index+1]), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	return &RowCoder{coder: c, index: index, encoder: encoder}, err
}

// GetPaddingSize returns the spare capacity of data that saves ComputeRow a copy.
func (r *RowCoder) GetPaddingSize() int { return r.coder.dataShardCount + vectorSize }

// ComputeRow returns the shard's data in new memory. It overwrites the spare capacity of data.
func (r *RowCoder) ComputeRow(data []byte) []byte {
	shardSize := int(r.coder.GetShardSize(uint64(len(data))))
	data = append(data, make([]byte, r.GetPaddingSize())...)
	if r.encoder == nil {
		return bytes.Clone(data[r.index*shardSize:][:shardSize])
	}
	// The rows overlap up to a multiple of vectorSize. The result drops those columns.
	rowSize, rows := (shardSize+vectorSize-1)/vectorSize*vectorSize, make([][]byte, 0, r.coder.dataShardCount+1)
	for index := range r.coder.dataShardCount {
		rows = append(rows, data[index*shardSize:][:rowSize])
	}
	row := make([]byte, rowSize)
	if err := r.encoder.Encode(append(rows, row)); err != nil {
		panic(fmt.Sprintf("encode row %d of %d bytes: %v", r.index, rowSize, err))
	}
	return row[:shardSize]
}
