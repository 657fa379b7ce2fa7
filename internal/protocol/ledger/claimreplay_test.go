package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// recordFailure returns the signed result, which a Byzantine validator can order again.
func (h *harness) recordFailure(index uint64) *pb.SignedClaim {
	h.t.Helper()
	h.requireClaim(accepted, proposerName, index)
	expiresAtMs := h.nowMs + h.Log.Parameters.GetMaxProposalLifetimeMs()/2
	failure := signing.SignClaim(h.Log.ID, h.ClientKey, h.signClaim(resultFailed, proposerName, index).GetClaim(), expiresAtMs)
	h.queueClaims(2, failure)
	requireEqual(h.t, "denial", h.executeBlock(0).Entries[0].Entry.GetClaim().GetDenial(), accepted)
	return failure
}

// requireOpenAfterReplay lets the holder pass again, and then orders its earlier failure and a withdrawal.
func (h *harness) requireOpenAfterReplay(index uint64, failure *pb.SignedClaim) {
	h.t.Helper()
	h.requireClaim(alreadyClaimed, proposerName, index)
	h.queueClaims(2, failure)
	h.executeBlock(0)
	h.applyAction(h.draftWithdrawal(index))
	h.shiftClocks(200_000) // This is after the date of the replayed result.
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_UNAPPLIED, proposerName, h.commitDependent("primary", "replica"))
	h.recordResult(resultApplied, index)
	h.runFor(1000)
	h.applyChanges(h.commitDependent("second", "replica"))
}

func TestFailureIsNotReplayedAfterTheLifetimeIsLowered(t *testing.T) {
	h := newClaimHarness(t)
	h.changeParameters(&pb.Parameters{MaxProposalLifetimeMs: 600_000})
	replica := h.commitDependent("replica")
	failure := h.recordFailure(replica)
	h.changeParameters(&pb.Parameters{MaxProposalLifetimeMs: 120_000})
	h.advanceSteadily(200_000)
	h.runFor(1000)
	h.requireOpenAfterReplay(replica, failure)
}

func TestFailureThatIsReplayedAfterACorrectionClosesNoClaim(t *testing.T) {
	const errorMs = 200_000
	h := newClaimHarness(t)
	replica := h.commitDependent("replica")
	failure := h.recordFailure(replica)
	h.advanceSteadily(errorMs)
	h.runFor(1000)
	h.shiftClocks(-errorMs)
	h.requireOpenAfterReplay(replica, failure)
}
