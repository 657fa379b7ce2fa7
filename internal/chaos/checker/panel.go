package checker

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkPanels checks that each panel needs more than two thirds of its weight, and more than t validators.
func (c *committee) checkPanels(panels *pb.PanelSet) error {
	for position, bitmap := range panels.GetMembers() {
		panel := decodeMembers(bitmap)
		var weights []uint64
		for index := range c.validators {
			if panel.contains(index) {
				weights = append(weights, c.sumWeight(newMembers(index)))
			}
		}
		slices.Sort(weights)
		var remainingWeight uint64
		for _, weight := range weights[:max(len(weights)-(len(c.validators)-1)/3, 0)] {
			remainingWeight += weight
		}
		if slack := panels.GetSlack(); 3*slack >= c.sumWeight(panel) || slack >= remainingWeight {
			return fmt.Errorf("panel %d has weight %d, and %d without t validators, which is too little for the slack %d", position, c.sumWeight(panel), remainingWeight, slack)
		}
	}
	return nil
}

// commitsByPanel reports whether the proposal's panel lacks at most the slack, each lineage stays within its budgets
// in proportion to its weight in the panel, and all its rejections stay within its whole budget.
func (r *rule) commitsByPanel(proposalID history.Digest, endorsers, rejecters members) bool {
	bitmaps := r.profile.GetPanels().GetMembers()
	if len(bitmaps) == 0 {
		return false
	}
	panel := decodeMembers(bitmaps[int(binary.BigEndian.Uint32(proposalID[:]))%len(bitmaps)])
	missing := panel.subtract(endorsers)
	for _, budgets := range r.profile.GetLineages() {
		lineage := r.lineages[budgets.GetLineage()]
		exceeds := func(set members, budget uint64) bool {
			return r.sumWeight(set.intersect(lineage))*r.sumWeight(lineage) > budget*r.sumWeight(panel.intersect(lineage))
		}
		if exceeds(missing.intersect(rejecters), budgets.GetRejectionBudget()) || exceeds(missing.subtract(rejecters), budgets.GetAbstentionBudget()) ||
			r.sumWeight(lineage.intersect(rejecters)) > budgets.GetRejectionBudget() {
			return false
		}
	}
	return r.sumWeight(missing) <= r.profile.GetPanels().GetSlack()
}
