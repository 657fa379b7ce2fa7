package ledger

import (
	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// This file serves only the replay of versions 2 and 3. Their validators reported a judged attempt whose block was never finalized,
// by ordering it without its encoding. The ledger recorded a dormant proposal, as if the attempt had been admitted and dropped.

// canChargeOrphan reports whether a report of the attempt, if authentic, would add its draw to the ledger.
func (l *Ledger) canChargeOrphan(attempt *pb.Attempt, draw Draw) bool {
	isKeyFree := l.proposals[draw.KeyID] == nil && l.decidedKeys.getCount(draw.KeyID) == 0
	if !isKeyFree || attempt.GetConfigurationSequence() != l.log.Sequence || l.isOutOfDraws(draw.ChangeID) {
		return false
	}
	bypassReason := l.findBypassReason(l.current.findDomain(l.log.FindDomainByPolicy(attempt.GetPolicyDigest())))
	return bypassReason == pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED && l.checkExpiry(attempt.GetSignedProposal()) == nil &&
		l.checkAdmitting() == nil && l.throttle.checkClient(attempt.GetSignedProposal().GetProposal().GetClient()) == nil
}

// isOutOfDraws reports whether the change's undecided proposals and its cooldown add up to max_attempts_per_change.
func (l *Ledger) isOutOfDraws(changeID signing.Digest) bool {
	return l.cooldown.getCount(changeID)+l.drawsByChange[changeID] >= l.log.Parameters.GetMaxAttemptsPerChange()
}

// chargeOrphan applies a report. It adds the author of a forged one to forgers, and skips their reports.
func (l *Ledger) chargeOrphan(report *BatchAttempt, position ballot.Position, forgers *validatorset.Set) {
	attempt := report.Attempt
	reported := candidate{
		identity: identifyProposal(attempt.GetSignedProposal().GetProposal(), report.encoded.Proposal, report.encoded.Change),
		domain:   l.log.FindDomainByPolicy(attempt.GetPolicyDigest()),
	}
	if forgers.Contains(report.Ingress) || !l.canChargeOrphan(attempt, reported.getDraw()) {
		return
	}
	if err := l.verifySubject(authenticitySubject{l.log, reported.id, attempt}); err != nil {
		forgers.Add(report.Ingress)
		l.result.Ignored = append(l.result.Ignored, Ignored{AttemptID: report.ID, Ingress: report.Ingress, Err: err})
		return
	}
	p := l.createProposal(&reported, report, position)
	p.stage = newStage(reported.domain.FindPanel(attempt.GetPanel()), attempt)
	l.markDormant(p)
}
