package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestAbortClosesTheClaimAndCountsAsAWrite(t *testing.T) {
	h := newClaimHarness(t)
	replica := h.commitDependent("replica")
	h.requireClaim(accepted, proposerName, replica)
	primary := h.commitDependent("primary", "replica")
	h.requireBlocked(conflictUnapplied, replica, primary)
	h.recordResult(pb.ClaimKind_CLAIM_KIND_ABORTED, replica)
	h.requireBlocked(conflict, replica, primary)
	h.requireAnswer(pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED, pb.ClaimKind_CLAIM_KIND_APPLIED, proposerName, replica)
	h.applyChanges(h.commitDependent("primary", "replica"))
}

func TestAbortGetsNoEntryBeforeVersion4(t *testing.T) {
	h := newClaimHarnessInVersion(t, version3)
	h.queueClaims(2, h.signClaim(pb.ClaimKind_CLAIM_KIND_ABORTED, proposerName, 0))
	result := h.executeBlock(0)
	if len(result.Entries) != 0 || len(result.RejectedClaims) != 1 {
		t.Fatalf("block has %d entries and %d rejected claims, expected 0 and 1", len(result.Entries), len(result.RejectedClaims))
	}
	require.ErrorIs(t, result.RejectedClaims[0].Err, ErrInvalidClaim)
}
