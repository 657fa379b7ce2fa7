package erasure

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestShardOfLargeDataIsDerivedWithoutTheCodeword(t *testing.T) {
	for _, layout := range [][2]int{{4, 2}, {7, 3}, {64, 22}} {
		coder, data := require.Value(NewCoder(layout[0], layout[1])), make([]byte, 8<<20+12345)
		require.Value(rand.NewChaCha8([32]byte{}).Read(data))
		encoding, shards := coder.Encode(data)
		for _, index := range []int{0, layout[1] - 1, layout[0] - 1} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			shard := require.Value(coder.DeriveShard(encoding, data, index))
			runtime.ReadMemStats(&after)
			if isEqual, allocatedBytes := proto.Equal(shard, shards[index]), after.TotalAlloc-before.TotalAlloc; !isEqual || allocatedBytes > uint64(len(data)) {
				t.Errorf("layout %v, shard %d: isEqual = %t after allocating %d bytes, expected at most %d", layout, index, isEqual, allocatedBytes, len(data))
			}
		}
	}
}

func TestEncodeOfLargeDataAllocatesNoDataShards(t *testing.T) {
	coder, data := require.Value(NewCoder(64, 22)), make([]byte, 8<<20)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	coder.Encode(data)
	runtime.ReadMemStats(&after)
	if allocatedBytes, maxBytes := after.TotalAlloc-before.TotalAlloc, uint64(len(data))*5/2; allocatedBytes > maxBytes {
		t.Errorf("Encode allocated %d bytes, expected at most %d", allocatedBytes, maxBytes)
	}
}
