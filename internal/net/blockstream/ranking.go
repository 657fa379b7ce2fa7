package blockstream

import (
	"cmp"
	"slices"
)

// rankedRoundAge is the number of later proposals after which a missing vote counts as the last.
const rankedRoundAge = 2

// voterRanking orders the validators by how early their votes arrive. A leader's link sends the copies of a proposal
// one after another, so those that go to slow or absent voters first would delay the quorum.
//
// It averages positions and not times, so one long pause of a validator or of the leader has a bounded effect.
type voterRanking struct {
	// meanPositions is indexed by validator.
	meanPositions []float64
}

func newVoterRanking(validatorCount int) voterRanking {
	return voterRanking{meanPositions: make([]float64, validatorCount)}
}

// addRound takes the voters of one block in their order of arrival. It returns all validators, the earliest first.
func (r *voterRanking) addRound(arrivals []int) []int {
	order := make([]int, len(r.meanPositions))
	for peer := range order {
		order[peer] = peer
		r.meanPositions[peer] += (float64(len(order)) - r.meanPositions[peer]) / averagedRoundCount
	}
	for position, peer := range arrivals {
		r.meanPositions[peer] -= float64(len(order)-position) / averagedRoundCount
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(r.meanPositions[a], r.meanPositions[b]) })
	return order
}

// deferNearPeers moves the peers of the leader's region to the end of order, if a quorum needs others. Their votes
// then have a round trip to spare.
func (r *router) deferNearPeers(order []int) []int {
	if r.isNear(order[max(r.config.Committee.GetQuorumSize()-2, 0)]) { // The leader is in the quorum, and ranks last.
		return order
	}
	var near, far []int
	for _, peer := range order {
		if r.isNear(peer) {
			near = append(near, peer)
		} else {
			far = append(far, peer)
		}
	}
	return append(far, near...)
}
