package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const precedesUpgrade = pb.ClaimDenial_CLAIM_DENIAL_PRECEDES_UPGRADE

func TestInheritedAuthorizationNeverPassesTheGate(t *testing.T) {
	h := newClaimHarnessInVersion(t, version3)
	primary, replica := h.commitWithEvidence("primary"), h.commitWithEvidence("replica")
	h.requireClaim(accepted, proposerName, primary)
	h.blockVersion = signing.ProtocolVersion
	h.requireClaim(precedesUpgrade, proposerName, replica)
	h.requireClaim(precedesUpgrade, proposerName, replica, h.commitDependent("independent"))
	h.recordResult(pb.ClaimKind_CLAIM_KIND_APPLIED, primary)
	h.requireClaim(precedesUpgrade, proposerName, replica)
	h.applyChanges(h.commitDependent("replica", "vault"))
}

func TestInheritedClaimOutdatesEveryDependency(t *testing.T) {
	for _, isRecorded := range []bool{false, true} {
		h := newClaimHarnessInVersion(t, version3)
		inherited := h.commitWithEvidence("replica")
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
