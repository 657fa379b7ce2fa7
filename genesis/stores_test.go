package genesis

import (
	"math/bits"
	"math/rand/v2"
	"testing"
)

// countLossesExhaustively tries each set of the stores with the IDs "a" to "h".
func countLossesExhaustively(ids ObjectStoreIDs, shards ShardLayout, holders []int) int {
	fatalCount := 8
	for lostStores := range uint(1 << 8) {
		remainingShards := map[int]bool{}
		for _, holder := range holders {
			if lostStores>>(ids[holder][0]-'a')&1 == 0 {
				remainingShards[shards.GetShardIndex(holder)] = true
			}
		}
		if len(remainingShards) < shards.DataCount {
			fatalCount = min(fatalCount, bits.OnesCount(lostStores))
		}
	}
	return fatalCount - 1
}

func TestTolerableStoreLossesMatchAnExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		shards, ids := NewShardLayout(1+random.IntN(12)), make(ObjectStoreIDs, 1+random.IntN(12))
		var holders []int
		for validator, storeCount := 0, 1+random.IntN(8); validator < len(ids); validator++ {
			if ids[validator] = string(rune('a' + random.IntN(storeCount))); random.IntN(8) > 0 {
				holders = append(holders, validator)
			}
		}
		actual, expected := max(
			ids.CountTolerableLosses(shards, holders),
			-1,
		), countLossesExhaustively(
			ids,
			shards,
			holders,
		)
		repeatsShards := len(ids) > shards.Count
		if actual > expected || actual < expected && (!repeatsShards || actual < 0) {
			t.Fatalf(
				"the stores %q of %v tolerate %d losses with %+v, expected %d",
				ids,
				holders,
				actual,
				shards,
				expected,
			)
		}
	}
}

func TestValidatorsWithoutAStoreIDShareNoStore(t *testing.T) {
	if count := make(ObjectStoreIDs, 4).CountTolerableLosses(NewShardLayout(4), []int{0, 1, 2, 3}); count != 2 {
		t.Errorf("CountTolerableLosses returned %d, expected 2", count)
	}
}
