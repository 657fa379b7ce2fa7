package replica

import (
	"math/rand/v2"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// suspectMissCount is the number of widened commits in a row that a panel member misses before it is not counted on.
	suspectMissCount = 3
	// suspicionCommitCount is the number of commits after which a suspect is tried again, since no chosen panel may contain it.
	suspicionCommitCount = 1 << 14
)

// panelMonitor finds the validators that do not endorse, though they may be responsive. It only saves the delay and
// the judge calls of later stages, so it need not agree between replicas.
type panelMonitor struct {
	missCounts [validatorset.MaxValidators]uint8
	suspects   validatorset.Set
	// suspectedAt holds, by suspect, the commitCount at which it became one.
	suspectedAt [validatorset.MaxValidators]int
	commitCount int
}

// observeActivity clears a validator at its first valid endorsement.
func (m *panelMonitor) observeActivity(activity ledger.PanelActivity) {
	m.commitCount += activity.CommitCount
	for _, missing := range activity.Missing {
		for validator := range missing.Subtract(m.suspects).All() {
			if m.missCounts[validator]++; m.missCounts[validator] >= suspectMissCount {
				m.suspects.Add(validator)
				m.suspectedAt[validator] = m.commitCount
			}
		}
	}
	cleared := activity.Endorsers
	for validator := range m.suspects.All() {
		if m.commitCount-m.suspectedAt[validator] >= suspicionCommitCount {
			cleared.Add(validator)
		}
	}
	for validator := range cleared.All() {
		m.missCounts[validator] = 0
	}
	m.suspects = m.suspects.Subtract(cleared)
}

// panelForecast predicts how the panels of a rule would fare on a valid proposal.
type panelForecast struct {
	rule *policy.Rule
	// healthy holds the validators that are expected to endorse.
	healthy       validatorset.Set
	waivedLineage string
}

// predictStage returns the panel's first stage that the healthy validators can commit, or its last, and a rank that grows
// with the stage. The rank is one higher if they leave less than half of the stage's slack to the judges' errors.
func (f panelForecast) predictStage(panel *policy.Panel) (stage *policy.Stage, rank int) {
	for _, stage = range f.rule.ListStages(panel) {
		if f.rule.MeetsStage(stage, f.healthy, f.waivedLineage) {
			if 2*f.rule.SumWeight(stage.Members.Subtract(f.healthy)) > stage.Weight-stage.Threshold {
				rank++
			}
			break
		}
		rank += 2
	}
	return stage, rank
}

// choosePanel draws one of the panels with the lowest rank. It returns nil if the rule has none.
func (f panelForecast) choosePanel(random *rand.Rand) (chosen *policy.Panel) {
	var lowestRank, equalCount int
	for _, panel := range f.rule.Panels {
		switch _, rank := f.predictStage(panel); {
		case chosen == nil || rank < lowestRank:
			chosen, lowestRank, equalCount = panel, rank, 1
		case rank == lowestRank:
			if equalCount++; random.IntN(equalCount) == 0 {
				chosen = panel
			}
		}
	}
	return chosen
}
