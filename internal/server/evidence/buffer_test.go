package evidence

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestEachSizeClassHasOneCapacityThatWastesAtMostAThird(t *testing.T) {
	capacities := map[int]int{}
	for size := minPooledSize; size <= maxPooledSize; size++ {
		index, capacity := findSizeClass(size)
		if capacities[index] == 0 {
			capacities[index] = capacity
		}
		if capacity < size || 2*capacity > 3*size || capacities[index] != capacity || index >= len(bufferPools) {
			t.Fatalf("size %d has class %d with capacity %d; the class's first capacity was %d", size, index, capacity, capacities[index])
		}
	}
}

func TestRecycledBundleIsUnpackedAgainAndServed(t *testing.T) {
	c := newCluster(t, 4)
	for range 8 { // The shared item is omitted from then on.
		c.nodes[0].pushNewBundle(sharedItem)
	}
	c.intercept = dropPushesTo(3)
	s := c.nodes[0].pushNewBundle(sharedItem)
	for _, n := range c.nodes[:3] {
		previousBytes, delivered := n.memory.held.usedBytes, n.bundles[s.id]
		unpack := n.RecycleBundle(s.id)
		if freedBytes := previousBytes - n.memory.held.usedBytes; freedBytes < uint64(len(sharedItem.Content)) {
			t.Fatalf("node %d freed %d bytes, expected at least %d", n.index, freedBytes, len(sharedItem.Content))
		}
		if n.index != 0 {
			clear(delivered.Contents[0])
		}
		unpacked, err := unpack()
		require.NoError(t, err)
		if !proto.Equal(unpacked.GetEvidence(), s.bundle.GetEvidence()) {
			t.Fatalf("node %d unpacked another bundle", n.index)
		}
	}
	c.requireFor(requireInterval, s, c.getAllValidators(), false, c.nodes[3])
	c.nodes[3].expectComplete(s)
}
