package voting

import (
	"cmp"

	"github.com/pilgrim-cloud/declog/internal/server/trace"
	"github.com/pilgrim-cloud/declog/signing"
)

// handleWidened starts the new stage without waiting for the next reconciliation.
func (v *Voter) handleWidened(attemptID signing.Digest) {
	t := v.tasks[attemptID]
	if t == nil || !v.isAsked(t) {
		return
	}
	v.config.RecordStepSince(trace.JudgeWidening, t.admittedAt)
	if v.activateTask(t); !v.config.IsParticipating() {
		return
	}
	if t.header == nil {
		// A holder that received its push late would also answer late. A further round may ask any holder.
		v.evidence.Require(t.id, t.admitted.Header, cmp.Or(t.promptHolders, t.admitted.StoredBy), false)
	}
	v.startJudging(t)
}

// isAsked reports whether the ledger expects this validator to read the bundle.
func (v *Voter) isAsked(t *task) bool {
	return t.admitted != nil && t.admitted.IsAskedOf(v.config.Self)
}
