package genesis

import (
	"math/bits"
	"testing"
)

func TestTolerableLossesMatchExhaustiveSearch(t *testing.T) {
	for shardCount := 1; shardCount <= 10; shardCount++ {
		for validatorCount := 1; validatorCount <= 12; validatorCount++ {
			layout, expected := NewShardLayout(shardCount), validatorCount
			validators := make([]int, validatorCount)
			for lost := range uint(1) << validatorCount {
				var remainingShards uint
				for validator := range validators {
					if validators[validator] = validator; lost>>validator&1 == 0 {
						remainingShards |= 1 << layout.GetShardIndex(validator)
					}
				}
				if bits.OnesCount(remainingShards) < layout.DataCount {
					expected = min(expected, bits.OnesCount(lost)-1)
				}
			}
			actual := layout.CountTolerableLosses(validators)
			if actual != expected || validatorCount >= shardCount && actual < (validatorCount-1)/3 {
				t.Errorf("%d validators tolerate %d losses of %d shards, expected %d, and at least t after growth", validatorCount, actual, shardCount, expected)
			}
		}
	}
}
