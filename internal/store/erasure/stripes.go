package erasure

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// stripeRowBytes is a multiple of vectorSize.
const stripeRowBytes = 32 << 10

// encodeShardInStripes is EncodeShard without a buffer for the whole codeword, which is up to three times as large as data.
func (c *Coder) encodeShardInStripes(data []byte, index int) (*pb.Encoding, *pb.Shard) {
	shardSize := int(c.GetShardSize(uint64(len(data))))
	rows := slices.Collect(slices.Chunk(make([]byte, c.shardCount*stripeRowBytes), stripeRowBytes))
	hashers, shardData := make([]hash.Hash, c.shardCount), make([]byte, 0, shardSize)
	for rowIndex := range hashers {
		hashers[rowIndex] = sha256.New()
		hashers[rowIndex].Write(appendLeafHeader(nil, uint64(len(data)), rowIndex))
	}
	for offset := 0; offset < shardSize; offset += stripeRowBytes {
		size := min(stripeRowBytes, shardSize-offset)
		for rowIndex, row := range rows[:c.dataShardCount] {
			clear(row[copy(row[:size], data[min(rowIndex*shardSize+offset, len(data)):]):])
		}
		if err := c.encoder.Encode(rows); err != nil {
			panic(fmt.Sprintf("encode %d rows of %d bytes: %v", len(rows), stripeRowBytes, err))
		}
		for rowIndex, row := range rows {
			hashers[rowIndex].Write(row[:size])
		}
		shardData = append(shardData, rows[index][:size]...)
	}
	var hashes tree
	for _, hasher := range hashers {
		hashes.nodes = append(hashes.nodes, signing.Digest(hasher.Sum(nil)))
	}
	hashes.hashLevels()
	root := hashes.getRoot()
	return &pb.Encoding{ShardRoot: root[:], PackedSize: uint64(len(data))}, &pb.Shard{
		ShardRoot: root[:], Index: uint32(index), Data: shardData, Proof: hashes.buildProof(index),
	}
}
