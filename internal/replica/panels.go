package replica

import (
	"github.com/pilgrim-cloud/declog/internal/ledger"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// suspectMissCount is the number of widened commits in a row that a panel member misses before it is not counted on.
	suspectMissCount = 3
	// Each widening adds wideningCost to a debt, and each commit repays 1. So the debt grows while more than
	// one commit in wideningCost is widened, and panels are bypassed while it exceeds half of maxWideningDebt.
	wideningCost, maxWideningDebt = 4, 64
)

// panelMonitor predicts which panels will fail. It only saves the delay and the bytes of the second stage,
// so it need not agree between replicas.
type panelMonitor struct {
	missCounts [validatorset.MaxValidators]uint8
	// suspects are the validators that do not endorse, though they may be responsive.
	suspects     validatorset.Set
	wideningDebt int
}

// observeActivity clears a validator at its first valid endorsement, also one in a push to all validators.
func (m *panelMonitor) observeActivity(activity ledger.PanelActivity) {
	m.wideningDebt = min(max(m.wideningDebt+wideningCost*len(activity.Missing)-activity.CommitCount, 0), maxWideningDebt)
	for _, missing := range activity.Missing {
		for validator := range missing.Subtract(m.suspects).All() {
			if m.missCounts[validator]++; m.missCounts[validator] >= suspectMissCount {
				m.suspects.Add(validator)
			}
		}
	}
	for validator := range activity.Endorsers.All() {
		m.missCounts[validator] = 0
	}
	m.suspects = m.suspects.Subtract(activity.Endorsers)
}

// isReliable reports whether widenings are rare, and absent members leave at least half of the panel's slack to the judges' errors.
func (m *panelMonitor) isReliable(rule *policy.Rule, panel *policy.Panel, responsive validatorset.Set) bool {
	absent := panel.Members.Subtract(responsive.Subtract(m.suspects))
	return m.wideningDebt <= maxWideningDebt/2 && 2*rule.SumWeight(absent) <= panel.Weight-panel.Threshold
}

// pushEvidence sends the bundle to the proposal's panel, or to all validators if the panel is likely to fail.
func (in *ingress) pushEvidence(entered *admission) {
	readers := validatorset.NewRange(len(in.config.Log.Validators))
	if rule := entered.rule; rule != nil {
		if panel := rule.SelectPanel(entered.ProposalID); panel != nil && in.panels.isReliable(rule, panel, in.ledger.GetResponsive()) {
			readers = panel.Members
		}
	}
	in.voter.ensureTask(entered.attemptID).isOnStandby = !readers.Contains(in.config.Self)
	in.evidence.Push(entered.attempt, entered.encoded, readers)
}

// handleWidened starts the second stage without waiting for the next reconciliation.
func (v *voter) handleWidened(attemptID signing.Digest) {
	t := v.tasks[attemptID]
	if t == nil || t.admitted == nil || !v.isParticipating() {
		return
	}
	if t.signed == nil {
		v.evidence.Require(t.id, t.admitted.Header, t.admitted.StoredBy, false)
	}
	v.startJudging(t)
}

// isAsked reports whether the ledger expects this validator to read the bundle.
func (v *voter) isAsked(t *task) bool {
	return t.admitted != nil && t.admitted.IsAskedOf(v.config.Self)
}
