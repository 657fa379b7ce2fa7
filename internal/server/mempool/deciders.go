package mempool

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// awaitedStage is a stage whose members send their verdicts with their votes on the leader's latest proposal, if their judges are fast.
type awaitedStage struct {
	rule  *policy.Rule
	stage *policy.Stage
}

// listAwaitedStages returns the distinct first stages of the attempts of that proposal's parent.
func listAwaitedStages(log *genesis.Log, attempts []ledger.BatchAttempt) (stages []awaitedStage) {
	for index := range attempts {
		attempt := attempts[index].Attempt
		domain := log.FindDomainByPolicy(attempt.GetPolicyDigest())
		if panel := domain.FindPanel(attempt.GetPanel()); panel != nil && uint64(attempt.GetStageIndex()) < uint64(len(panel.Stages)) {
			if awaited := (awaitedStage{domain.Rule, panel.Stages[attempt.GetStageIndex()]}); !slices.Contains(stages, awaited) {
				stages = append(stages, awaited)
			}
		}
	}
	return stages
}

// LacksDeciders reports whether an attempt of the last finalized block needs more than the endorsements of voters, or each of them.
func (m *Mempool) LacksDeciders(voters validatorset.Set) bool {
	return slices.ContainsFunc(m.awaitedStages, func(awaited awaitedStage) bool {
		return awaited.rule.SumWeight(awaited.stage.Members.Intersect(voters)) <= awaited.stage.Threshold || !awaited.rule.MeetsStage(awaited.stage, voters, "")
	})
}
