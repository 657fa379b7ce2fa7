package checker

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestChangeThatPassesARestrictionOrAWithdrawalIsAViolation(t *testing.T) {
	const commit, placement, escalation, restrictedClaim, release, withdrawnClaim = 0, 1, 2, 3, 4, 6
	buildLog := func() *logBuilder {
		b, restriction := &logBuilder{Fixture: fixture}, &pb.Restriction{Resource: "resource-*"}
		appendDenial := func(denial pb.ClaimDenial) {
			b.appendEntry(&pb.Entry{Claim: &pb.ClaimRecord{Denial: denial, Claim: &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, ClaimId: "run", EntryIndexes: []uint64{commit}}}})
		}
		id := signing.HashProposal(b.appendCommit().GetDecision().GetSignedProposal().GetProposal())
		b.appendSigned(&pb.Action{Body: &pb.Action_Restriction{Restriction: restriction}})
		escalated := b.appendCommit().Decision
		abort(escalated, pb.EscalationReason_ESCALATION_REASON_RESTRICTED)
		escalated.RestrictionIndex = new(uint64(placement))
		appendDenial(pb.ClaimDenial_CLAIM_DENIAL_RESTRICTED)
		records := []*pb.RestrictionRecord{{EntryIndex: placement, Restriction: restriction}}
		b.appendSigned(&pb.Action{Body: &pb.Action_RestrictionRelease{RestrictionRelease: &pb.RestrictionRelease{Restrictions: records}}})
		b.appendSigned(&pb.Action{Body: &pb.Action_Withdrawal{Withdrawal: &pb.Withdrawal{EntryIndex: commit, EntryId: id[:]}}})
		appendDenial(pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN)
		b.appendCommit()
		return b
	}
	requireViolation(t, buildLog().buildHistory(), "")
	for _, test := range []struct {
		promise Promise
		text    string
		alter   func([]*pb.Entry)
	}{
		{Governed, "entry 2 passes the change", func(e []*pb.Entry) {
			e[escalation].Decision.Outcome, e[escalation].Decision.EscalationReason = pb.Outcome_OUTCOME_COMMITTED, 0
		}},
		{Governed, "entry 3 passes the change", func(e []*pb.Entry) { e[restrictedClaim].Claim.Denial = 0 }},
		{Governed, "does not cover it", func(e []*pb.Entry) { e[escalation].Decision.RestrictionIndex = nil }},
		{Governed, "signatures of 1 operators", func(e []*pb.Entry) { e[release].Governance.Signatures = e[release].Governance.Signatures[:1] }},
		{Governed, "lacks the signature of an attestor", func(e []*pb.Entry) { e[placement].Governance.Action.GetRestriction().Attestor = "backup-service" }},
		{ClaimedOnce, "after its withdrawal", func(e []*pb.Entry) { e[withdrawnClaim].Claim.Denial = 0 }},
	} {
		b := buildLog()
		test.alter(b.entries)
		requireExample(t, b.buildHistory(), test.promise, test.text)
	}
}
