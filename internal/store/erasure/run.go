package erasure

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// GetShardCount returns the number of shards of each byte string.
func (c *Coder) GetShardCount() int { return c.shardCount }

// GetProofSize returns the length of the proof of the shard at index. Index 0 has the longest.
func (c *Coder) GetProofSize(index int) (size int) {
	for width := c.shardCount; width > 1; width, index = (width+1)/2, index/2 {
		if index^1 < width {
			size += len(signing.Digest{})
		}
	}
	return size
}

// DecodeRun restores several byte strings from unverified rows, and also returns their shards at index.
// rows[i] is nil, or the concatenation of the strings' shards at index i. DecodeRun fills in the missing data rows.
// It returns ErrRootMismatch if a row that it used is wrong, except in its padding.
func (c *Coder) DecodeRun(encodings []*pb.Encoding, rows [][]byte, index int) (data [][]byte, shards []*pb.Shard, err error) {
	if err := c.encoder.ReconstructData(rows); err != nil {
		return nil, nil, fmt.Errorf("reconstruct the data rows: %w", err)
	}
	var offset uint64
	for _, encoding := range encodings {
		shardSize := c.GetShardSize(encoding.GetPackedSize())
		restored := make([]byte, 0, shardSize*uint64(c.dataShardCount))
		for _, row := range rows[:c.dataShardCount] {
			restored = append(restored, row[offset:offset+shardSize]...)
		}
		restored, offset = restored[:encoding.GetPackedSize()], offset+shardSize
		shard, err := c.DeriveShard(encoding, restored, index)
		if err != nil {
			return nil, nil, err
		}
		data, shards = append(data, restored), append(shards, shard)
	}
	return data, shards, nil
}

// CompleteRows fills in all missing rows of a run.
func (c *Coder) CompleteRows(rows [][]byte) error { return c.encoder.Reconstruct(rows) }

// EncodeRows overwrites the parity rows of rows, which all have the same length.
func (c *Coder) EncodeRows(rows [][]byte) error { return c.encoder.Encode(rows) }
