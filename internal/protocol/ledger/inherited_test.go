package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestLaterObjectionOrDependentClaimStopsAnInheritedCommit(t *testing.T) {
	const mayBeOutdated = pb.ClaimDenial_CLAIM_DENIAL_MAY_BE_OUTDATED
	for name, outdateCommit := range map[string]func(*harness){
		"objection": func(h *harness) { h.decideWithEvidence(refused, newItemRejection(1), "orders", h.attestItem("orders")) },
		"claim":     func(h *harness) { h.applyChanges(h.commitDependent("replica", "orders")) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newClaimHarnessInVersion(t, version3)
			first, second := h.commitWithEvidence("users"), h.commitWithEvidence("orders")
			h.blockVersion = signing.ProtocolVersion
			h.decideWithEvidence(refused, newItemRejection(1), "users", &pb.Item{})
			h.applyChanges(first)
			h.requireClaim(mayBeOutdated, proposerName, second, h.commitDependent("replica", "orders"))
			outdateCommit(h)
			h.requireClaim(mayBeOutdated, proposerName, second)
			h.applyChanges(h.commitDependent("orders"))
		})
	}
}

func TestInheritedClaimOutdatesEveryDependency(t *testing.T) {
	for _, isClaimedBeforeUpgrade := range []bool{false, true} {
		for _, isRecorded := range []bool{false, true} {
			h := newClaimHarnessInVersion(t, version3)
			inherited := h.commitWithEvidence("replica")
			if !isClaimedBeforeUpgrade {
				h.blockVersion = signing.ProtocolVersion
			}
			h.requireClaim(accepted, proposerName, inherited)
			h.blockVersion = signing.ProtocolVersion
			primary := h.commitDependent("primary", "replica")
			h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_MAY_CONFLICT_UNAPPLIED, proposerName, primary)
			h.applyChanges(h.commitDependent("independent"))
			if isRecorded {
				h.recordResult(pb.ClaimKind_CLAIM_KIND_APPLIED, inherited)
			} else {
				for _, l := range []*Ledger{h.ledger, h.restored} {
					l.authorizations.Inherited.OpenUntilMs -= l.log.Parameters.GetExecutionWindowMs()
				}
				h.executeBlock(1)
			}
			h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, proposerName, primary)
			h.applyChanges(h.commitDependent("primary", "replica"))
		}
	}
}

func TestProposalThatIsPendingAtTheUpgradeWritesItsResource(t *testing.T) {
	h := newClaimHarnessInVersion(t, version3)
	id := h.admitWithEvidence("replica")
	h.blockVersion = signing.ProtocolVersion
	h.queueVote(h.online, id, newEndorsement(""))
	replica := h.executeBlock(0).Entries[0].Entry.GetIndex()
	primary := h.commitDependent("primary", "replica")
	h.applyChanges(replica)
	h.requireBlocked(conflict, replica, primary)
}
