package voting

import (
	"math/rand/v2"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// suspectMissCount is the number of widened commits in a row that a panel member misses before it is not counted on.
	suspectMissCount = 3
	// suspicionCommitCount is the number of commits after which a suspect is tried again, since no chosen panel may contain it.
	suspicionCommitCount = 1 << 14
)

// PanelChooser chooses the panels of the attempts for which this validator is the ingress.
type PanelChooser struct {
	speculative *execution.SpeculativeLedger
	monitor     panelMonitor
	// random cannot be predicted by a client or a peer.
	random *rand.Rand
}

// NewPanelChooser returns a PanelChooser that suspects no validator.
func NewPanelChooser(environment *environment.Environment, speculative *execution.SpeculativeLedger) *PanelChooser {
	// Peers learn the nonce, but not its signature.
	seed := signing.Hash("panel-seed", environment.Signer.Sign(signing.Hash("panel-seed", environment.Nonce[:])))
	return &PanelChooser{speculative: speculative, random: rand.New(rand.NewChaCha8(seed))}
}

// HandleFinalized updates the validators' health from a finalized block.
func (c *PanelChooser) HandleFinalized(result *ledger.Result) {
	c.monitor.observeActivity(result.Panels)
}

// ChoosePanel returns the panel number for an attempt with the idempotency key keyID, and the validators that will probably judge it.
func (c *PanelChooser) ChoosePanel(attempt *pb.Attempt, keyID signing.Digest) (number uint32, readers validatorset.Set) {
	log := c.speculative.GetGovernance().Log
	domain := log.FindDomainByPolicy(attempt.GetPolicyDigest())
	if domain == nil || domain.Rule == nil || log.Sequence != attempt.GetConfigurationSequence() {
		return 0, validatorset.NewRange(len(log.Validators))
	}
	healthy := c.speculative.GetResponsive().Subtract(c.speculative.GetUnusable()).Subtract(c.monitor.suspects)
	forecast := panelForecast{rule: domain.Rule, healthy: healthy, waivedLineage: c.speculative.GetWaivedLineage(domain)}
	number, isPinned := c.speculative.FindPinnedPanel(keyID)
	panel := domain.FindPanel(number)
	if !isPinned {
		panel = forecast.choosePanel(c.random)
	}
	stage, _ := forecast.predictStage(panel)
	return panel.GetNumber(), stage.Members
}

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
