//go:build integration

package ledger

import (
	"strings"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestJavaScriptAndGoVerifyTheAuthorityOfReviewers(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newTeam("other"), newTeam("pay", setIdentities), newTeam("payroll", requireTwoReviewers)))
	resolve := func(signed *pb.SignedAction) uint64 {
		h.applyAction(signed)
		return uint64(len(h.entries) - 1)
	}
	own, foreign := h.escalateChange("pay/a", setAffectedNames(`["access.grant:pay/b"]`)), h.escalateChange("payroll/a")
	member := h.draftReview(own, true, "pay")
	signing.LinkGroup([]*pb.Action{member.GetAction(), h.draftReview(foreign, true, "pay").GetAction()})
	approval, twoSigners := resolve(h.signAsReviewers(member, "pay-1")), resolve(h.draftReview(foreign, true, "payroll", "payroll-0", "payroll-1"))
	ownDenial, byOperators := resolve(h.draftReview(h.escalateChange("pay/b"), false, "pay", "pay-0")), resolve(h.draftResolution(h.escalateChange("pay/c"), true))
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_RevokeTeam{RevokeTeam: "pay"}}))
	var valid []*pb.Certificate
	for _, index := range []uint64{approval, twoSigners, ownDenial, byOperators} {
		valid = append(valid, h.forgeReceipt(index, func(*pb.Certificate) {}))
	}
	forgeApproval := func(escalation uint64, team, reviewer string) *pb.Certificate {
		signed := h.draftReview(escalation, true, team, reviewer)
		return h.forgeReceipt(approval, func(c *pb.Certificate) {
			c.Entry.Governance = &pb.Governance{Action: signed.GetAction(), Signatures: signed.GetSignatures()}
		})
	}
	widened := forgeApproval(foreign, "pay", "pay-1")
	widened.Configuration.Team.Resources = []string{"*"}
	h.checkBothVerifiers(append(valid, forgeApproval(own, "pay", "pay-1")), []*pb.Certificate{
		widened,
		forgeApproval(foreign, "pay", "pay-1"),
		forgeApproval(foreign, "payroll", "pay-1"),
		forgeApproval(own, "pay", "pay-0"),
		forgeApproval(own, "pay", "other-0"),
		forgeApproval(h.escalateChange("pay/../payroll/a"), "pay", "pay-1"),
		forgeApproval(h.escalateChange("pay/d", setAffectedNames(`["payroll/a"]`)), "pay", "pay-1"),
		forgeApproval(h.escalateChange("pay/e", setAffectedNames(`"payroll/a"`)), "pay", "pay-1"),
		forgeApproval(h.escalateChange("pay/f", setAffectedNames(`[["pay/f"]]`)), "pay", "pay-1"),
		forgeApproval(h.escalateChange("pay/g", setAffectedNames(`["pay/`+strings.Repeat("g", 9000)+`"]`)), "pay", "pay-1"),
		h.forgeReceipt(approval, func(c *pb.Certificate) { c.Configuration.Team, c.Configuration.TeamProof = nil, nil }),
		h.forgeReceipt(ownDenial, func(c *pb.Certificate) { c.Entry.Governance.Action.Reason = "altered" }),
		h.forgeReceipt(twoSigners, func(c *pb.Certificate) { c.Entry.Governance.Signatures = c.Entry.Governance.Signatures[:1] }),
		h.forgeReceipt(byOperators, func(c *pb.Certificate) { c.Configuration.Team = widened.GetConfiguration().GetTeam() }),
	})
}
