package checker

import (
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// listStages returns the panels themselves, followed by their widening steps.
func listStages(panels *pb.PanelSet) []*pb.WideningStep {
	return append([]*pb.WideningStep{{Members: panels.GetMembers(), Slack: panels.GetSlack()}}, panels.GetSteps()...)
}

func (r *rule) checkPanels(panels *pb.PanelSet) error {
	for index, step := range listStages(panels) {
		if len(step.GetMembers()) != len(panels.GetMembers()) {
			return fmt.Errorf("stage %d has %d bitmaps for %d panels", index, len(step.GetMembers()), len(panels.GetMembers()))
		}
		if err := r.checkStage(step, true); err != nil {
			return fmt.Errorf("stage %d: %w", index, err)
		}
	}
	return nil
}

// checkStage checks that each panel has every lineage if needsAllLineages, and needs more than two thirds of its weight, more than
// t validators, and more than f validators together with one lineage.
func (r *rule) checkStage(panels *pb.WideningStep, needsAllLineages bool) error {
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
			if weight := r.sumWeight(panel.intersect(lineage)); weight == 0 && needsAllLineages || slack+weight >= sumWithoutHeaviest(r.byzantineCount) {
				return fmt.Errorf("panel %d has weight %d of lineage %s, expected more than 0 and too little to pass with f other validators", position, weight, name)
			}
		}
	}
	return nil
}

func (r *rule) checkZoneStages() error {
	for index, stage := range r.profile.GetZoneStages().GetStages() {
		if err := r.checkStage(&pb.WideningStep{Members: [][]byte{stage.GetMembers()}, Slack: stage.GetSlack()}, false); err != nil {
			return fmt.Errorf("zone stage %d: %w", index, err)
		}
	}
	return nil
}

// commitsByPanel reports whether no refusal is due, and a zone stage or a stage of the pinned panel lacks at most its slack while each
// lineage has its minimum there and stays within its rejection budget, as a whole and, in a panel, in proportion to the stage.
func (r *rule) commitsByPanel(decision *pb.Decision, endorsers, rejecters members) bool {
	number, stages := int(decision.GetPanel()), slices.Clone(r.profile.GetZoneStages().GetStages())
	if number > len(r.profile.GetPanels().GetMembers()) || r.isRefused(rejecters) {
		return false
	}
	if number > 0 {
		for _, step := range listStages(r.profile.GetPanels()) {
			stages = append(stages, &pb.ZoneStage{Members: step.GetMembers()[number-1], Slack: step.GetSlack()})
		}
	}
	return slices.ContainsFunc(stages, func(step *pb.ZoneStage) bool {
		stage, isZoneStage := decodeMembers(step.GetMembers()), slices.Contains(r.profile.GetZoneStages().GetStages(), step)
		for _, budgets := range r.profile.GetLineages() {
			lineage := r.lineages[budgets.GetLineage()]
			if part := stage.intersect(lineage); !isZoneStage && r.sumWeight(part.intersect(rejecters))*r.sumWeight(lineage) > budgets.GetRejectionBudget()*r.sumWeight(part) {
				return false
			}
		}
		return r.sumWeight(stage.subtract(endorsers)) <= step.GetSlack() && r.checkLineageBudgets(endorsers.intersect(stage), rejecters, decision.GetWaivedLineage()) == nil
	})
}
