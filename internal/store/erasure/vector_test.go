package erasure

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// VerifyShard and splitLargeData use only crypto/sha256 and the library's code for the shards.
func TestVectorKernelsMatchTheLibrariesForEveryCommitteeAndPadding(t *testing.T) {
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, 256*validatorset.MaxValidators)
	_, _ = random.Read(data)
	for shardCount := 1; shardCount <= validatorset.MaxValidators; shardCount++ {
		dataShardCount := (shardCount-1)/3 + 1
		coder := require.Value(NewCoder(shardCount, dataShardCount))
		var actual codeword // Its reuse leaves other bytes in the buffer.
		for shardSize := 130; shardSize > 0; shardSize -= 1 + shardCount%7 {
			content := data[:shardSize*dataShardCount-shardSize%dataShardCount]
			var expected codeword
			coder.splitLargeData(&expected, content)
			coder.fillCodeword(&actual, content)
			for index, row := range expected.rows {
				root, _ := computeRoot(hashLeaf(uint64(len(content)), index, row), index, shardCount, actual.tree.buildProof(index))
				if !bytes.Equal(actual.rows[index][:shardSize], row) || root != actual.tree.getRoot() {
					t.Fatalf("shard %d of %d, of %d bytes, has other data or no valid proof", index, shardCount, shardSize)
				}
			}
		}
	}
}
