package ledger

import (
	"iter"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Draw identifies a proposal that takes votes, and so counts toward the attempt limit of its change.
type Draw struct {
	ProposalID, KeyID, ChangeID signing.Digest
}

func (i identity) getDraw() Draw { return Draw{ProposalID: i.id, KeyID: i.keyID, ChangeID: i.changeID} }

// GetDraw identifies the attempt's proposal.
func (a *Attempt) GetDraw() Draw { return a.proposal.getDraw() }

// HasDraw reports whether the draw's proposal is pending or dormant. Its attempts may be forged.
func (l *Ledger) HasDraw(draw Draw) bool {
	p := l.proposals[draw.KeyID]
	return p != nil && p.id == draw.ProposalID
}

// hasUsedInterruptedDraw is hasUsedDraw for a proposal that governance or the end of the epoch ends before its votes can.
// A leader may have read dissents that the ledger lacks.
func (l *Ledger) hasUsedInterruptedDraw(p *proposal) bool {
	return p.needsVotes() || l.hasUsedDraw(p)
}

// hasUsedIncompleteDraw reports whether a proposal escalates for missing endorsements, although an honest validator has endorsed it.
// The missing votes may be dissents that a leader has read and withheld.
func (l *Ledger) hasUsedIncompleteDraw(p *proposal, reason pb.EscalationReason) bool {
	lacksEndorsements := reason == pb.EscalationReason_ESCALATION_REASON_DEADLINE ||
		reason == pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM || reason == pb.EscalationReason_ESCALATION_REASON_SHARE_BUDGET
	endorsementCount := p.votes.endorsedBy.CountUnion(&p.votes.deferred.endorsedBy)
	return lacksEndorsements && endorsementCount > l.log.ByzantineCount ||
		reason == pb.EscalationReason_ESCALATION_REASON_UNRECORDED_DISSENT
}

// LacksAnswerOf reports whether the proposal is pending or dormant, and has no final vote of the validator.
func (l *Ledger) LacksAnswerOf(proposalID, keyID signing.Digest, validator int) bool {
	p := l.proposals[keyID]
	return p != nil && p.id == proposalID && !p.votes.getAnswered().Contains(validator)
}

// NeedsJudgmentOf reports whether the validator's judge is to assess the attempt, provided that it is authentic.
// Only a proposal's first attempt and its first available one are judged, however many an ingress orders.
func (a *Attempt) NeedsJudgmentOf(validator int) bool {
	p := a.proposal
	isCurrent := p.available == a || p.available == nil && a.Position == p.firstPosition
	return isCurrent && a.NeedsVotes() && a.IsAskedOf(validator) && !p.votes.getAnswered().Contains(validator)
}

// PredictDraws iterates over the attempts of the next block, by ID, that it would admit as the only recent draws of their changes
// and ask the validator to judge. The batch's signatures must have been verified; an attempt may still be forged.
// A wrong prediction wastes a judge call, but reveals no verdict.
func (l *Ledger) PredictDraws(batch *Batch, validator int) iter.Seq2[signing.Digest, Draw] {
	return func(yield func(signing.Digest, Draw) bool) {
		if l.IsEpochEnding() || l.changesAdmission(batch) { // Any block can end the postponement of a drain.
			return
		}
		earlier := make(map[signing.Digest]bool, 2*len(batch.Attempts))
		for offset, candidate := range batch.listCandidates(l.log) {
			ordered, isRepeated := &batch.Attempts[offset], earlier[candidate.changeID] || earlier[candidate.keyID]
			earlier[candidate.changeID], earlier[candidate.keyID] = true, true
			first := newStage(candidate.domain.FindPanel(ordered.Attempt.GetPanel()), ordered.Attempt)
			isAsked := candidate.err == nil && first.asksValidator(validator, &candidate.skipped)
			if isAsked && !isRepeated && l.isFirstDraw(ordered, &candidate, offset) && !yield(ordered.ID, candidate.getDraw()) {
				return
			}
		}
	}
}

// changesAdmission reports whether the next block has a valid configuration change or suspension, which precedes its attempts.
// An invalid one does not count, or one faulty validator could delay the judgments of every block.
func (l *Ledger) changesAdmission(batch *Batch) bool {
	for source := range l.listActionBallots(batch) {
		signed := &pb.SignedAction{}
		if l.decodeOrdered(source.GetSignedAction(), signed) != nil || signed.GetAction().GetChange() == nil && signed.GetAction().GetSuspension() == nil {
			continue
		}
		if _, _, err := l.GetGovernance().Apply(signed, l.frontier.End(), l.timeMs); err == nil {
			return true
		}
	}
	return false
}

func (l *Ledger) isFirstDraw(ordered *BatchAttempt, candidate *candidate, offset int) bool {
	signed, parameters := ordered.Attempt.GetSignedProposal(), l.log.Parameters
	isNew := l.proposals[candidate.keyID] == nil && l.drawsByChange[candidate.changeID] == 0 && l.cooldown.getCount(candidate.changeID) == 0
	// The block itself advances ledger time, and all its earlier attempts may be those of the same ingress.
	hasMargin := signed.GetExpiresAtMs()-l.timeMs > parameters.GetResponsiveWindowMs() &&
		l.attemptsByIngress[ordered.Ingress]+uint32(offset) < parameters.GetMaxPendingPerIngress()
	takesVotes := l.findBypassReason(l.current.findDomain(candidate.domain)) == pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED
	return isNew && hasMargin && takesVotes && l.CheckAdmission(signed, candidate.id) == nil
}

// findBypassReason returns why no new proposal of the domain, which may be nil, takes votes, or ESCALATION_REASON_UNSPECIFIED.
func (l *Ledger) findBypassReason(d *domain) pb.EscalationReason {
	switch {
	case !l.hasSoundProfile(d) && !l.isObserved(d):
		return pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED
	case l.GetGovernance().FindSuspension(d.Name) != nil:
		return pb.EscalationReason_ESCALATION_REASON_SUSPENDED
	default:
		return pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED
	}
}
