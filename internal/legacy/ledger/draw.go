package ledger

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Draw identifies a proposal that takes votes, and so counts toward the attempt limit of its change.
type Draw struct {
	ProposalID, KeyID, ChangeID signing.Digest
}

func (i identity) getDraw() Draw { return Draw{ProposalID: i.id, KeyID: i.keyID, ChangeID: i.changeID} }

// hasUsedInterruptedDraw is hasUsedDraw for a proposal that governance or the end of the epoch ends before its votes can.
// A leader may have read dissents that the ledger lacks.
func (l *Ledger) hasUsedInterruptedDraw(p *proposal) bool {
	return p.needsVotes() && l.getRules().CountsInterruptedDraws || l.hasUsedDraw(p)
}

// hasUsedIncompleteDraw reports whether a proposal escalates for missing endorsements, although an honest validator has endorsed it.
// The missing votes may be dissents that a leader has read and withheld.
func (l *Ledger) hasUsedIncompleteDraw(p *proposal, reason pb.EscalationReason) bool {
	lacksEndorsements := reason == pb.EscalationReason_ESCALATION_REASON_DEADLINE ||
		reason == pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM || reason == pb.EscalationReason_ESCALATION_REASON_SHARE_BUDGET
	return l.getRules().CountsIncompleteDraws && lacksEndorsements && p.votes.endorsedBy.Count() > l.log.ByzantineCount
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
