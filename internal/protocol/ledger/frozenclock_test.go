package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The steady clock then ends no execution window. The gate's own clock does, and ledger time bounds how slow that can be.
func TestStoppedSteadyClockAdmitsNoClaimOfASlowGate(t *testing.T) {
	h := startHarness(t, genesistest.New(validatorCount, signing.Ed25519Verifier{}, snapshotEveryBlock))
	commit, windowMs := h.commitProposal(), h.Log.Parameters.GetExecutionWindowMs()
	slowClaim, slowClockMs := h.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, proposerName, commit), h.nowMs
	h.online = newSpan(0, 26)
	steadyMs := h.ledger.steadyMs
	for range 4 {
		for validator := range newSpan(26, 43).All() { // The remaining 21 validators are a lost zone.
			h.extraBallots = append(h.extraBallots, h.signBallot(validator, h.height+1, slowClockMs))
		}
		h.executeBlock(windowMs / 2)
	}
	requireEqual(t, "steadyMs", h.ledger.steadyMs, steadyMs)
	h.queueClaims(0, slowClaim)
	require.ErrorIs(t, h.executeBlock(0).RejectedClaims[0].Err, ErrExpired)
}
