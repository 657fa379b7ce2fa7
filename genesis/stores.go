package genesis

import "slices"

// ObjectStoreIDs holds, by validator index, the ID that each validator has read from its object store.
//
// Validators with equal IDs share a store, and lose their shards together. One without an ID counts as having a store
// of its own, so it must report no object as held. A liar that claims another's ID subtracts only its own shard.
type ObjectStoreIDs []string

// GroupByStore returns the validators of each store, in the order of their first members.
func (ids ObjectStoreIDs) GroupByStore(validators []int) (groups [][]int) {
	groupIndexes := make(map[string]int, len(validators))
	for _, validator := range validators {
		if groupIndex, isKnown := groupIndexes[ids[validator]]; isKnown && ids[validator] != "" {
			groups[groupIndex] = append(groups[groupIndex], validator)
		} else {
			groupIndexes[ids[validator]], groups = len(groups), append(groups, []int{validator})
		}
	}
	return groups
}

// CountTolerableLosses returns how many object stores of holders can be lost, whichever they are, while the others
// still restore data with the code shards. It is negative if all together cannot. If holders both share stores and
// repeat shards, it is a lower bound. Eviction, the handover and least_redundancy all use this count.
func (ids ObjectStoreIDs) CountTolerableLosses(shards ShardLayout, holders []int) (storeCount int) {
	spareCount := min(shards.CountTolerableLosses(holders), len(holders)-shards.DataCount)
	if spareCount <= 0 {
		return spareCount
	}
	groups := ids.GroupByStore(holders)
	slices.SortFunc(groups, func(a, b []int) int { return len(b) - len(a) })
	for ; len(groups[storeCount]) <= spareCount; storeCount++ {
		spareCount -= len(groups[storeCount])
	}
	return storeCount
}
