package transport

import (
	"cmp"
	"math"
	"slices"
)

// listBroadcastOrder spreads consecutive recipients evenly over the indexes. The last ones tend to vote too late for the
// next block, and adjacent indexes share lineages and panels, which would then lack a decision for one more round.
func listBroadcastOrder(peerCount int) []int {
	order := make([]int, peerCount)
	for peer := range order {
		order[peer] = peer
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Compare(math.Mod(float64(a)*math.Phi, 1), math.Mod(float64(b)*math.Phi, 1))
	})
	return order
}
