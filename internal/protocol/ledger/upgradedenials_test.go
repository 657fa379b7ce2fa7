package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestDenialOfAnInheritedApprovalNamesNoUnrelatedSuspension(t *testing.T) {
	h, source := newClaimHarnessInVersion(t, version2), newProposal("key", "network")
	source.Change.Content = `{"direction":"egress"}`
	h.queueEvidence(h.admitAttempt(0, h.newAttempt(source, 60_000)))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	approval := h.approveEscalation(0)
	h.blockVersion = signing.ProtocolVersion
	h.applyAction(h.draftSuspension("access"))
	h.requireClaim(precedesUpgrade, proposerName, approval)
}

func TestObjectionThatVersion4LoweredStillStopsEarlierEvidence(t *testing.T) {
	const errorMs = 600_000
	for _, isReplaced := range []bool{false, true} {
		h := newWindowHarness(t, version4, 1)
		h.shiftClocks(2 * errorMs)
		olderDenial, approval, denial, unrelated := h.attestItem("orders"), h.attestItem("orders"), h.attestItem("orders"), h.attestItem("users")
		h.shiftClocks(-errorMs)
		h.decideWithEvidence(refused, newItemRejection(1), "orders", denial)
		h.shiftClocks(errorMs + 1000)
		if h.blockVersion = signing.ProtocolVersion; isReplaced { // Its date is after the lowered one.
			h.decideWithEvidence(refused, newItemRejection(1), "orders", olderDenial)
		}
		h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, proposerName, h.commitWithEvidence("orders", approval))
		h.requireClaim(accepted, proposerName, h.commitWithEvidence("users", unrelated))
		h.requireClaim(accepted, proposerName, h.commitDependent("orders"))
	}
}

func TestTeamApprovesNoEscalationOfAConfigurationThatEndedBeforeVersion5(t *testing.T) {
	for _, isFirstBlock := range []bool{true, false} {
		h := newClaimHarnessInVersion(t, version4)
		h.applyAction(h.draftChange(newTeam("pay")))
		earlier, attestor := h.escalateFirewallChange(1), h.Log.FindDomain("firewall").Policy.Source.GetObligations()[0].GetAttestors()[0]
		h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: &pb.Attestor{Name: attestor, PublicKey: genesistest.DeriveKey("new").GetPublicKey()}}}))
		later := h.escalateFirewallChange(1)
		if h.blockVersion = signing.ProtocolVersion; !isFirstBlock {
			h.executeBlock(0)
			h.applyAction(h.draftChange(newTeam("other")))
		}
		h.requireRejected(h.draftReview(earlier, true, "pay", "pay-0"), "before the upgrade")
		h.applyAction(h.draftReview(later, true, "pay", "pay-0"))
		h.applyAction(h.draftResolution(earlier, true))
	}
}

func TestTeamApprovesNoEscalationOfAConfigurationThatEndedInVersion3(t *testing.T) {
	h := newClaimHarnessInVersion(t, version3)
	earlier, attestor := h.escalateFirewallChange(1), h.Log.FindDomain("firewall").Policy.Source.GetObligations()[0].GetAttestors()[0]
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: &pb.Attestor{Name: attestor, PublicKey: genesistest.DeriveKey("new").GetPublicKey()}}}))
	h.blockVersion = signing.ProtocolVersion
	h.executeBlock(0)
	h.applyAction(h.draftChange(newTeam("pay")))
	h.requireRejected(h.draftReview(earlier, true, "pay", "pay-0"), "before the upgrade")
}

func TestUpgradeAfterFastClocksOutdatesOnlyEarlierEvidence(t *testing.T) {
	h := newWindowHarness(t, version4, 1)
	h.applyChanges(h.commitDependent("other"))
	earlier := h.attestItem("primary", "replica")
	h.shiftClocks(dayMs)
	h.blockVersion = signing.ProtocolVersion
	h.executeBlock(0)
	h.shiftClocks(-dayMs)
	h.requireClaim(evidenceTooOld, proposerName, h.commitWithEvidence("primary", earlier))
	h.applyChanges(h.commitDependent("primary", "replica"))
}
