package checker

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkPanels checks that each panel has every lineage, and needs more than two thirds of its weight, more than
// t validators, and more than f validators together with one lineage.
func (r *rule) checkPanels(panels *pb.PanelSet) error {
	for position, bitmap := range panels.GetMembers() {
		panel := decodeMembers(bitmap)
		var weights []uint64
		for index := range r.validators {
			if panel.contains(index) {
				weights = append(weights, r.sumWeight(newMembers(index)))
			}
		}
		slices.Sort(weights)
		sumWithoutHeaviest := func(count int) (sum uint64) {
			for _, weight := range weights[:max(len(weights)-count, 0)] {
				sum += weight
			}
			return sum
		}
		slack, remainingWeight := panels.GetSlack(), sumWithoutHeaviest((len(r.validators)-1)/3)
		if slack >= remainingWeight || 3*slack >= r.sumWeight(panel) {
			return fmt.Errorf("panel %d has weight %d, and %d without t validators, which is too little for the slack %d", position, r.sumWeight(panel), remainingWeight, slack)
		}
		for name, lineage := range r.lineages {
			if weight := r.sumWeight(panel.intersect(lineage)); weight == 0 || slack+weight >= sumWithoutHeaviest(r.byzantineCount) {
				return fmt.Errorf("panel %d has weight %d of lineage %s, expected more than 0 and too little to pass with f other validators", position, weight, name)
			}
		}
	}
	return nil
}

// commitsByPanel reports whether the proposal's panel lacks at most the slack, each lineage stays within its budgets
// in proportion to its weight in the panel, all its rejections stay within its whole budget, and no refusal is due.
func (r *rule) commitsByPanel(proposalID history.Digest, endorsers, rejecters members) bool {
	bitmaps := r.profile.GetPanels().GetMembers()
	if len(bitmaps) == 0 || r.isRefused(rejecters) {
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
