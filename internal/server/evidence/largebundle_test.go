package evidence

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
)

func TestLargeIncompressibleBundleIsCopiedOnce(t *testing.T) {
	content := make([]byte, 32<<20)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	packed := packedBundle{version: packedVersion, contentSize: uint64(len(content)), manifest: []byte("manifest"), separateIndexes: []byte{2}, items: [][]byte{[]byte("item")}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	encoded := marshalWithJoined(packed, [][]byte{content[:1000], content[1000:]})
	runtime.ReadMemStats(&after)
	packed.joined = content
	if isEqual, allocatedBytes := bytes.Equal(encoded, packed.marshal()), after.TotalAlloc-before.TotalAlloc; !isEqual || allocatedBytes >= 2*packed.contentSize {
		t.Errorf("isEqual = %t after allocating %d bytes for %d bytes of content", isEqual, allocatedBytes, len(content))
	}
	clear(content[len(content)/2:])
	if size := len(marshalWithJoined(packed, [][]byte{content})); size > len(content)*3/4 {
		t.Errorf("%d bytes, of which half are zero, were packed to %d", len(content), size)
	}
}

// The smallest memory_bytes is twice the largest max_bundle_bytes. The test scales both down.
func TestLargestBundleIsEncodedWithinTheSmallestBudget(t *testing.T) {
	content := make([]byte, 8<<20)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	packed := marshalWithJoined(packedBundle{version: packedVersion, contentSize: uint64(len(content))}, [][]byte{content})
	_, shards := require.Value(erasure.NewCoder(4, 2)).Encode(packed)
	heldBytes := len(content) + len(packed)
	for _, shard := range shards {
		heldBytes += len(shard.GetData())
	}
	var violation error
	if heldBytes > 2*len(content) {
		violation = fmt.Errorf("the ingress holds %d bytes for a bundle of %d", heldBytes, len(content))
	}
	knownbug.ExpectFailure(t, "N84", violation)
}
