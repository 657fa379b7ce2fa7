package ledger

import (
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// findRestriction returns the oldest restriction in force that covers the change of p, or nil.
func (l *Ledger) findRestriction(p *proposal) *pb.RestrictionRecord {
	return l.GetGovernance().FindRestriction(p.signed.GetProposal().GetChange())
}

// applyRestrictions turns a commit into an escalation while a restriction covers its change. A canary authorizes nothing, and keeps its result.
func (l *Ledger) applyRestrictions(p *proposal, result policy.Result) policy.Result {
	if len(l.restrictions) > 0 && result.Outcome == pb.Outcome_OUTCOME_COMMITTED && !p.isCanary && l.findRestriction(p) != nil {
		return policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_RESTRICTED}
	}
	return result
}

// findRestrictedClaim returns the denial of a claim that a restriction covers, without the claim, or nil.
func (l *Ledger) findRestrictedClaim(footprints []storedFootprint) *pb.ClaimRecord {
	if len(l.restrictions) == 0 {
		return nil
	}
	for offset := range footprints {
		f := &footprints[offset]
		if record := l.GetGovernance().FindRestrictionFunc(append([]string{f.resource}, f.affectedNames...), func(action string) bool { return computeActionChecksum(action) == f.actionChecksum }); record != nil {
			return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_RESTRICTED, DeniedIndex: f.entryIndex, BlockingIndex: new(record.GetEntryIndex())}
		}
	}
	return nil
}
