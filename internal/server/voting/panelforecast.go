package voting

import (
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// bestPanelWeight is how many times as often a panel with the fewest readers is drawn as one with a further stage.
const bestPanelWeight = 4

// panelForecast predicts how the panels of a rule would fare on a valid proposal.
type panelForecast struct {
	rule *policy.Rule
	// healthy holds the validators that are expected to endorse, and timely those of them that do not lag.
	healthy, timely validatorset.Set
	// prompt holds the validators whose delay is small beside the judges' time. If it is empty, all count as prompt.
	prompt validatorset.Set
	// late holds those that should be spared bundles.
	late          validatorset.Set
	waivedLineage string
}

// hasReserve reports whether voters commit in a stage of panel despite the judges' usual errors:
// three quarters of the panel's slack, or an average member of each lineage that is incomplete.
func (f panelForecast) hasReserve(panel *policy.Panel, stage *policy.Stage, voters validatorset.Set) bool {
	if f.rule.SumWeight(stage.Members.Intersect(voters)) < stage.Threshold+(panel.Weight-panel.Threshold)*3/4 {
		return false
	}
	for index, lineage := range stage.Lineages {
		members := lineage.Members.Intersect(voters)
		if members == lineage.Members || f.rule.Lineages[index].Name == f.waivedLineage {
			continue
		}
		weight := f.rule.SumWeight(members)
		if weight-weight/uint64(max(members.Count(), 1)) < f.rule.GetMinimum(index) {
			return false
		}
	}
	return true
}

// chooseSkipped returns as many late members of a stage as leave it a reserve. Their backlogs then shrink, whereas
// further bundles would delay all their votes by seconds. draw selects the member that is tried first.
func (f panelForecast) chooseSkipped(panel *policy.Panel, stageIndex int, draw uint32) (skipped validatorset.Set) {
	stage := panel.Stages[stageIndex]
	if stageIndex == len(panel.Stages)-1 || stage.Members.Intersect(f.late).IsEmpty() {
		return skipped
	}
	candidates := slices.Collect(stage.Members.Intersect(f.late).All())
	for offset := range candidates {
		candidate := candidates[(int(draw%uint32(len(candidates)))+offset)%len(candidates)]
		if skipped.Add(candidate); !f.hasReserve(panel, stage, f.healthy.Subtract(skipped)) {
			skipped.Remove(candidate)
		}
	}
	return skipped
}

// predictStage returns the index of the panel's first stage that the timely validators can commit with a reserve
// for the judges' errors: a quarter of the panel's slack, and half of it together with the lagging ones.
// If there is none, it returns the last.
func (f panelForecast) predictStage(panel *policy.Panel) int {
	slack := panel.Weight - panel.Threshold
	for index, stage := range panel.Stages {
		if f.rule.SumWeight(stage.Members.Intersect(f.healthy)) >= stage.Threshold+slack/2 &&
			f.rule.SumWeight(stage.Members.Intersect(f.timely)) >= stage.Threshold+slack/4 &&
			f.rule.MeetsStage(stage, f.timely, f.waivedLineage) {
			// Stragglers add at most one step, and never ask all validators, because further reads would add stragglers.
			if index > 0 || len(panel.Stages) <= 2 || f.prompt.IsEmpty() || f.hasReserve(panel, stage, f.prompt) {
				return index
			}
		}
	}
	return len(panel.Stages) - 1
}

// choosePanel draws one of the panels that need at most one widening step more than the best, and not all validators.
// Taking only the best would give a few validators every proposal. It returns nil if the rule has no panels.
func (f panelForecast) choosePanel(draw uint32) *policy.Panel {
	if len(f.rule.Panels) == 0 {
		return nil
	}
	stageIndexes := make([]int, 0, policy.MaxPanels)
	candidates := make([]*policy.Panel, 0, bestPanelWeight*policy.MaxPanels)
	for _, panel := range f.rule.Panels {
		stageIndexes = append(stageIndexes, f.predictStage(panel))
	}
	lowest := slices.Min(stageIndexes)
	for index, panel := range f.rule.Panels {
		if stageIndexes[index] == lowest {
			for range bestPanelWeight {
				candidates = append(candidates, panel)
			}
		} else if stageIndexes[index] <= min(lowest+1, len(panel.Stages)-2) {
			candidates = append(candidates, panel)
		}
	}
	if lowest == len(f.rule.Panels[0].Stages)-1 && !f.rule.MeetsCommitCondition(f.healthy, nil, f.waivedLineage) &&
		f.rule.CanDecide(f.healthy, f.waivedLineage) {
		// Only some panels can commit at all.
		candidates = slices.DeleteFunc(candidates, func(panel *policy.Panel) bool {
			return !f.rule.MeetsCommitCondition(f.healthy, panel, f.waivedLineage)
		})
	}
	return candidates[draw%uint32(len(candidates))]
}
