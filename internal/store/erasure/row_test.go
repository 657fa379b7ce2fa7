package erasure

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestComputedRowEqualsTheEncodedShard(t *testing.T) {
	buffer := make([]byte, 20_000)
	for _, shardCount := range []int{1, 4, 64, 128} {
		coder := require.Value(NewCoder(shardCount, (shardCount-1)/3+1))
		for index := range shardCount {
			rowCoder := require.Value(coder.NewRowCoder(index))
			for _, size := range []int{0, 1, 23, 22 * vectorSize, 15_695} {
				_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(buffer) // The spare capacity is not zero either.
				if _, shards := coder.Encode(buffer[:size]); !bytes.Equal(rowCoder.ComputeRow(buffer[:size]), shards[index].GetData()) {
					t.Fatalf("row %d of %d differs from the shard of %d bytes", index, shardCount, size)
				}
			}
		}
	}
}
