package replica

import (
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// pushEvidence completes the attempt with its panel, and sends the bundle to the validators that will probably judge it.
func (in *ingress) pushEvidence(entered *admission) {
	readers := validatorset.NewRange(len(in.config.Log.Validators))
	log := in.ledger.GetGovernance().Log
	domain := log.FindDomainByPolicy(entered.attempt.GetPolicyDigest())
	if domain != nil && domain.Rule != nil && log.Sequence == entered.attempt.GetConfigurationSequence() {
		forecast := panelForecast{rule: domain.Rule, healthy: in.ledger.GetResponsive().Subtract(in.ledger.GetUnusable()).Subtract(in.panels.suspects), waivedLineage: in.ledger.GetWaivedLineage(domain)}
		number, isPinned := in.ledger.FindPinnedPanel(entered.keyID)
		panel := domain.FindPanel(number)
		if !isPinned {
			panel = forecast.choosePanel(in.random)
		}
		stage, _ := forecast.predictStage(panel)
		entered.attempt.Panel, readers = panel.GetNumber(), stage.Members
	}
	entered.attemptID = signing.HashAttempt(entered.attempt)
	in.evidence.Push(entered.attempt, entered.encoded, readers)
}

// handleWidened starts the new stage without waiting for the next reconciliation.
func (v *voter) handleWidened(attemptID signing.Digest) {
	t := v.tasks[attemptID]
	if t == nil || !v.isAsked(t) || !v.isParticipating() {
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
