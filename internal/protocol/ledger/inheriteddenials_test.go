package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func newHarnessWithInheritedDenial(t *testing.T) *harness {
	h := startInVersion(t, genesistest.New(validatorCount, signing.Ed25519Verifier{}, snapshotEveryBlock), version4)
	requireEqual(t, "ByzantineCount", h.Log.ByzantineCount, 5)
	h.applyAction(h.draftChange(newTeam("pay")))
	h.applyAction(h.draftResolution(h.escalateChange("pay/a"), false))
	h.blockVersion = signing.ProtocolVersion
	return h
}

// orderThroughByzantineCount lets the validators from 2 on, as many as may lie, order signed.
func (h *harness) orderThroughByzantineCount(signed *pb.SignedAction) {
	h.t.Helper()
	for offset := range h.Log.ByzantineCount {
		h.queueAction(2+offset, signed)
		result := h.executeBlock(0)
		requireEqual(h.t, "number of entries", len(result.Entries), 0)
		require.ErrorIs(h.t, result.RejectedActions[0].Err, errUnconfirmedApproval)
	}
}

// An honest ingress refuses this approval.
func TestTeamOverridesNoDenialFromBeforeVersion5(t *testing.T) {
	h := newHarnessWithInheritedDenial(t)
	index := h.escalateChange("pay/a")
	h.orderThroughByzantineCount(h.draftReview(index, true, "pay", "pay-0"))
	h.orderThroughByzantineCount(h.draftReview(index, true, "pay", "pay-1"))

	harmless := h.draftReview(h.escalateChange("pay/b"), true, "pay", "pay-0")
	h.orderThroughByzantineCount(harmless)
	h.applyAction(harmless)
	h.orderThroughByzantineCount(h.draftReview(index, true, "pay", "pay-0"))
	h.applyAction(h.draftReview(index, false, "pay", "pay-0"))
	h.applyAction(h.draftResolution(h.escalateChange("pay/a"), true))
}

func TestIngressOfAnEarlierEpochConfirmsNoApproval(t *testing.T) {
	h := newHarnessWithInheritedDenial(t)
	approval := h.draftReview(h.escalateChange("pay/a"), true, "pay", "pay-0")
	h.orderThroughByzantineCount(approval)
	h.changeParameters(&pb.Parameters{CooldownMs: dayMs})
	require.ErrorIs(t, h.rejectAction(approval), errUnconfirmedApproval)
}

func TestOneIngressSufficesAfterTheWindowOfInheritedDenials(t *testing.T) {
	h := newHarnessWithInheritedDenial(t)
	h.executeBlock(0)
	h.advanceSteadily(governance.ResolutionWindowMs + 2*maxSteadyErrorMs)
	h.runFor(1000)
	h.applyAction(h.draftReview(h.escalateChange("pay/b"), true, "pay", "pay-0"))
}
